@rows = FROM t ; FILTER (k > 0) FROM t ; FROM t WHERE id > 9
@frame = ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING ; ORDER BY id ; PARTITION BY ok
@excluding = ORDER BY id ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW ; PARTITION BY ok ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW ; ORDER BY abs(k) RANGE BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE CURRENT ROW ; ORDER BY abs(k) GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES ; ORDER BY date_trunc('year', opened) RANGE BETWEEN INTERVAL 400 DAYS PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP

(SELECT {{count() ; count_star() ; count_if(ok) ; countif(i > 5) ; sum(ok) ; approx_count_distinct(k)}} @rows) -- as DuckDB
(SELECT {{geomean(abs(i) + 1) ; geometric_mean(b + 1) ; weighted_avg(x, b) ; wavg(i, b)}} FROM t) -- as DuckDB
(SELECT {{skewness ; kurtosis ; kurtosis_pop ; sem ; mad ; entropy ; product ; fsum ; kahan_sum ; sumkahan ; favg}}({{h ; CAST(r AS DOUBLE)}}) @rows) -- as DuckDB
(SELECT {{regr_count ; regr_avgx ; regr_avgy ; regr_sxx ; regr_syy ; regr_sxy ; regr_r2}}(h, nullif(k, 1)) @rows) -- as DuckDB
(SELECT {{first ; last ; any_value ; list ; group_concat ; listagg}}({{nullif(p, '1') ORDER BY id ; s ORDER BY ok DESC, i}}) @rows) -- as DuckDB
(SELECT {{mode(k < 3) ; entropy(ok) ; mode() WITHIN GROUP (ORDER BY sign(h)) ; arg_min_null(nullif(i, 7), id) ; arg_max_null(i, id) ; quantile_cont(i, [0.25, 0.5]) ; quantile_disc(s, [0.5])}} @rows) -- as DuckDB
(SELECT {{percentile_cont(0.9) WITHIN GROUP (ORDER BY x ; percentile_cont(0.9) WITHIN GROUP (ORDER BY x DESC ; percentile_disc(0.3) WITHIN GROUP (ORDER BY s}}) @rows) -- as DuckDB
(SELECT {{arbitrary(i) ; approx_quantile(i, 0.5) ; reservoir_quantile(i, 0.5) ; list(DISTINCT i) ; string_agg(DISTINCT p, '-')}} FROM t WHERE id = 0) -- as DuckDB

{{median(i) ; median(x) ; median(d) ; quantile_cont(x, 0.3) ; quantile_disc(s, 0.6) ; median(DISTINCT abs(k)) ; median(i) FILTER (ok) ; count_if(ok) ; skewness(h)}} OVER (@frame) -- as DuckDB
{{first(s) ; last(s) ; list(i) ; string_agg(p, '-')}} OVER (ORDER BY id {{ ; ROWS 2 PRECEDING}}) -- as DuckDB
{{mad(h) ; entropy(k > 0) ; mode(k < 3)}} OVER () -- as DuckDB
{{count(*) ; sum(x) ; sum(m) ; avg(i) ; min(s) ; max(i) ; stddev(h) ; var_pop(h) ; count_if(ok)}} OVER (@excluding) -- as DuckDB
median(i) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE {{CURRENT ROW ; NO OTHERS}}) -- as DuckDB
median(i) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) -- refused: cannot take this EXCLUDE
(SELECT first(i) FROM t) -- refused: without an ORDER BY of its own
(SELECT {{max(i, 2) ; min(s, 3) FILTER (ok) ; arg_max(s, id, 2) ; min_by(i, id, 3) ; bit_and(b) ; bit_or(k) ; bit_xor(i) ; map_keys(histogram(k)) ; map_values(histogram(p) FILTER (ok)) ; list_sort(list(i)) ; len(string_agg(s))}} @rows) -- as DuckDB
(SELECT {{list(i) ; string_agg(p, '-') ; json_group_array(json_array(i)) ; json_group_object(id, s)}} FROM (FROM t ORDER BY id DESC)) -- as DuckDB
(SELECT list_sort(list_transform(range(1, count(*) + 1), lambda n: list(k)[n] * 100 + list(-id)[n])) FROM t) -- as DuckDB
{{bit_or(b) OVER (ORDER BY id) ; max(id, 2) OVER (ORDER BY id) ; map_values(histogram(ok) OVER ()) ; rank_dense() OVER (ORDER BY k)}} -- as DuckDB
(SELECT max(g) FROM (SELECT grouping_id(k) AS g FROM t GROUP BY ROLLUP (k))) -- as DuckDB
