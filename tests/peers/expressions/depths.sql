-- A rule holds inside a row, a list, a subquery and each argument of an aggregate.
(m, k) {{= ; > ; <=}} ({{100 * 1.15 ; 0.67 * 3 ; 4e-18 + x * 0}}, {{-2 ; 0 ; 1}})
{{(m, k) IN ((100 * 1.15, -2), (0.67 * 3, 0)) ; (k, (m, 1)) = (-2, (100 * 1.15, 1)) ; ARRAY[m] = ARRAY[100 * 1.15]}}
m {{= ; > ; IN ; NOT IN ; > ALL}} (SELECT {{100 * 1.15 ; 0.67 * 3}})
m * (SELECT 1.15) -- exactly
CAST({{ARRAY[m, r] AS BIGINT[] ; ARRAY[opened] AS TIMESTAMP(0)[] ; ARRAY[opened, closed] AS VARCHAR[] ; ARRAY[tm] AS VARCHAR[]}})
array_to_string(ARRAY[{{opened, closed ; tz ; tm}}], ',')
(SELECT quantile_disc(i, {{2.0 / 3 ; 1.0 / 3 ; 1.0 / 6 ; 5.0 / 6 ; 0 ; 1}}) FROM t) -- as DuckDB
(SELECT {{arg_max ; arg_min}}(id, (ok, i)) FROM t WHERE id < 6) -- as DuckDB
(SELECT array_agg(id ORDER BY {{(ok, i) ; l}} {{DESC NULLS LAST ; NULLS FIRST ; DESC NULLS FIRST ; NULLS LAST}}) FROM t) -- as DuckDB
(SELECT {{regr_slope ; corr ; covar_pop}}(i, 1000 // h) FILTER (WHERE h <> 0) FROM t)
(SELECT (array_agg(id ORDER BY i DESC NULLS LAST))[{{1 ; 2 ; 9}}] FROM t)
(SELECT sum(v) AS v FROM (VALUES (2), (2), (2), (2), (5)) AS q(v) GROUP BY {{v ORDER BY -v ; v % 4 ORDER BY v % 4 ; ROLLUP (v) ORDER BY -v}} LIMIT 1)
TIMESTAMP '1970-01-01' + CAST(1700000000 + id * {{0.125 ; 0.123}} AS DECIMAL(16, 3)) * INTERVAL '1 second'
TIMESTAMP '1970-01-01' + (1700000000001 + id) * INTERVAL '1 millisecond'
@amount = 100 * 1.15
m {{IN ; NOT IN}} ({{VALUES (@amount) ; VALUES (@amount), (0.5), (7) ; VALUES (NULL), (@amount) ; SELECT @amount UNION SELECT 3 UNION SELECT 0.5}})
m {{IN ; > ALL}} (SELECT {{@amount UNION ALL SELECT 0.5 ; @amount EXCEPT SELECT 0.5 ; DISTINCT @amount FROM t ; @amount FROM t ORDER BY id LIMIT 1 ; @amount AS v UNION SELECT 500.5 ORDER BY v LIMIT 1 ; max(h) * 1.15 FROM t}})
(m, 1) IN ({{SELECT @amount, 1 ; VALUES (@amount, 1), (0.5, 2) ; SELECT @amount, 1 UNION SELECT 0.5, 2}}) -- as PostgreSQL
m = (SELECT {{@amount ; h * 1.15 ; CASE WHEN ok THEN @amount END ; (SELECT @amount FROM t WHERE id = 0)}} FROM t AS q WHERE q.id = {{2 ; t.id}})
m {{= ANY ; <> ALL ; > ALL ; <= ANY}} (ARRAY[@amount, 0.5])
{{ARRAY[@amount] @> ARRAY[m] ; ARRAY[@amount] && ARRAY[m] ; m = (ARRAY[@amount])[1]}}
{'a': m, 'b': 1} = {'b': 1, 'a': @amount} -- as DuckDB
(SELECT count(*) FROM ({{SELECT @amount UNION SELECT 0.5 UNION ; VALUES (@amount) UNION ; VALUES (@amount), (0.5) INTERSECT ; SELECT h * 1.15 FROM t UNION}} SELECT m FROM t) AS q)
{{CAST(@amount AS DECIMAL(30, 15)) ; (SELECT max(v) FROM (VALUES (CAST(1 AS DECIMAL(5, 2))), (@amount)) AS q(v))}} -- exactly
