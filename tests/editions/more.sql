-- Beside those of `peers/expressions`: what no peer can be asked, and what has changed without showing there.
{{from_unixtime(i) ; to_unixtime(opened) ; to_unixtime(d) ; iszero(x) ; nanvl(x, 1.0) ; signum(x) ; signum(i) ; make_array(i, k)}}
{{named_struct('a', i, 'b', s) ; struct(i, s) ; {a: i, b: s} ; named_struct('a', i)['a']}}
{{nvl(i, 0) ; nvl(m, 0) ; nvl2(ok, i, 0) ; nvl2(ok, m, 0.5)}}
(SELECT sum(g) FROM (SELECT grouping(ok) AS g FROM t GROUP BY {{ROLLUP (ok) ; CUBE (ok, k) ; GROUPING SETS ((ok), ())}}) AS q)
TRY_CAST({{'2024-02-09 8:05:00' ; '2024/02/09' ; '2024-02-09 08:05:00' ; '2024-2-9'}}{{ ;  || left(s, 0)}} AS {{DATE ; TIMESTAMP ; TIMESTAMPTZ}})
s SIMILAR TO '[[:alnum:]_]+'
{{s ~ '^' || p ; s !~ p || '$' ; s || p ~ '1$' ; s || p IS NULL ; s || p IN ('A1321') ; s || p BETWEEN 'A' AND 'B' ; i & 1 IN (1) ; s = p || '' ; s ~ 'A' IS NULL}}
regexp_match(s, '(?x) (z) ? ([0-9])')
m {{+ ; * ; = ; <}} {{0.000000000000000001 ; 2.010000000000000001 ; 1e-18 ; 1e-17}}
{{m ; r}} {{+ ; - ; *}} {{(m * r) ; (i + 1) ; (SELECT max(m) FROM t)}}
{{CAST(m AS DOUBLE) * x ; CAST(f AS DOUBLE) * x ; concat(s, 1e20) ; concat(s, 0.5) ; s || (1e20) ; s || INTERVAL '1 hour' ; s || TIMESTAMP '2024-01-05 08:00:00'}}
CAST({{[m] AS BIGINT[] ; [opened] AS VARCHAR[] ; [opened] AS TIMESTAMP(0)[] ; l AS DOUBLE[] ; l AS VARCHAR[]}})
{{(m, k) = (100 * 1.15, -2) ; m = (SELECT 100 * 1.15) ; m IN (SELECT 100 * 1.15) ; (m, k) = (4e-18 + x * 0, 1)}}
(SELECT {{quantile_disc(i, 2.0 / 3) ; arg_max(id, (ok, i)) ; arg_min(id, (ok, i))}} FROM t WHERE id < 6)
(SELECT sum(abs(i)) AS k FROM t WHERE id < 6 GROUP BY k ORDER BY -k LIMIT 1)
(SELECT sum(v) AS v FROM (VALUES (2), (2), (2), (2), (5)) AS q(v) GROUP BY v ORDER BY -v LIMIT 1)
TIMESTAMP '1970-01-01' + (1700000000.25 + id) * INTERVAL '1 second'
{{~n + 1 ; date_part('hour', (closed - opened) * 2) ; d + INTERVAL '1.3 years' ; split_part('a,,,b', ',,', -1 + 0 * id) ; power(10, -11 + 0 * id)}}
{{nullif(m, r) ; f * (m / 3) ; tz - d ; (opened AT TIME ZONE 'Europe/Berlin') - d ; CAST(x AS DECIMAL(12, 0))}}
