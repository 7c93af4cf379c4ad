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
{{coalesce ; greatest}}(opened AT TIME ZONE 'America/New_York', TIMESTAMPTZ '2024-01-01 00:00:00-05')
{{(TIMESTAMP '2024-03-10 12:00' + id * INTERVAL '1 hour') AT TIME ZONE 'America/New_York' - DATE '2024-03-10' ; f IN (VALUES (0.7), (0.1)) ; nullif(f, 0.7) ; avg(closed - opened) OVER (ORDER BY id)}}

-- Every other function. A call that a release refuses is left out.
@of_lists = array_add ; array_any_value ; array_avg ; array_compact ; array_element ; array_empty ; array_except ; array_join ; array_max ; array_min ; array_normalize ; array_product ; array_push_front ; array_remove_all ; array_remove_n ; array_repeat ; array_replace_all ; array_replace_n ; array_scale ; array_subtract ; array_sum ; array_union ; arrays_overlap ; arrays_zip ; cosine_distance ; dot_product ; empty ; inner_product ; list_add ; list_compact ; list_dims ; list_empty ; list_except ; list_join ; list_length ; list_ndims ; list_normalize ; list_pop_back ; list_pop_front ; list_positions ; list_push_back ; list_push_front ; list_remove ; list_remove_all ; list_remove_n ; list_repeat ; list_replace ; list_replace_all ; list_replace_n ; list_scale ; list_subtract ; list_to_string ; list_union ; make_list
@of_lists({{l ; l, l ; l, 2 ; words, 'b' ; 2, l ; l, 2, 1 ; l, 2, 9, 1}})
{{to_timestamp_micros ; to_timestamp_millis ; to_timestamp_nanos ; to_timestamp_seconds ; to_time ; to_local_time ; arrow_typeof}}({{n ; tz ; '2024-01-05 08:00:00.25' ; '08:00:00'}})
{{find_in_set(p, s) ; substr_index(s, ',', k) ; substring_index(s, ',', k) ; string_to_list(s, ',') ; date_format(d, '%Y') ; digest(s, 'md5') ; make_map('a', i) ; get_field({a: i}, 'a') ; try_cast_to_type(s, i)}}
{{arrow_cast ; arrow_try_cast}}({{m ; x ; digits ; opened}}, {{'Int64' ; 'Utf8' ; 'Float32'}})
(SELECT {{var(x) ; var_population(x) ; var_sample(x) ; covar(i, k)}} FROM t)
{{s = E'A132' ; s = $$A132$$ ; X'41' ; i == 7 ; i <=> 7 ; (i XOR 1) ; s ~~* 'a%' ; s !~~ 'A%' ; s !~~* 'a%' ; STRUCT(i AS a) ; MAP {'a': i} }}
ifnull({{i ; x ; w ; b}}, 0)
{{s = '250.1' ; x = '2.5' ; s || (0.00001) ; extract(EPOCH FROM INTERVAL '1 year')}}
