{{if(ok, i, x) ; if(k > 0, 'a', s) ; mod(i, 3) ; fmod(x, 2) ; fdiv(i, 2) ; greatest_common_divisor(i, 6) ; least_common_multiple(h, 6)}} -- as DuckDB
{{sign ; isinf ; isfinite ; even ; lgamma}}({{i ; x ; m}}) -- as DuckDB
{{gamma(abs(k) + 0.5) ; round_even(x, 0) ; roundbankers(r, 2) ; round_even(m, 0)}} -- as DuckDB
hash(i) = hash(7) -- as DuckDB

{{len ; length ; list_min ; list_first ; list_last ; list_count ; list_unique ; array_unique ; list_reverse_sort ; array_reverse_sort ; list_string_agg}}({{l ; words}}) -- as DuckDB
{{list_aggregate ; list_aggr ; array_aggregate ; array_aggr ; aggregate}}(l, {{'sum' ; 'min' ; 'count'}}) -- as DuckDB
{{contains(l, 1) ; list_value(i, k) ; list_pack(s) ; list_bool_and([ok, k > 0]) ; list_bool_or([ok, k > 0]) ; map_contains(MAP {'a': i}, 'a') ; struct_extract(struct_pack(a := i, k), 'k')}} -- as DuckDB
{{list_dot_product ; list_inner_product ; list_cosine_similarity ; list_cosine_distance}}([1.0, coalesce(x, 1)], [3.0, 4.0]) -- as DuckDB
(SELECT sum(len(v) + w) FROM (SELECT regexp_split_to_table(s, ',') AS v, generate_subscripts(l, 1) AS w FROM t)) -- as DuckDB

{{list_transform ; list_apply ; array_transform ; array_apply ; apply}}(l, lambda v: v + id) -- as DuckDB
list_transform({{l ; [i, k] ; NULL::INT[]}}, lambda {{v: v * 0.5 ; v, nth: v * nth ; i: CASE WHEN i <> 0 THEN 6 // i END ; v: 7 ; v: [v, k] ; v: s || v}}) -- as DuckDB
list_transform(words, lambda v: {{upper(v) ; regexp_extract(v, '[a-b]') ; len(v) + list_count(l)}}) -- as DuckDB
list_filter({{words ; [s, NULL]}}, lambda v: v {{> ; = ; <>}} p) -- as DuckDB
list_transform(l, lambda a: list_transform(l, lambda b: a * 10 + b)) -- as DuckDB
list_transform(l, lambda v: list_filter([v, 2], lambda v: v > 1)) -- as DuckDB
list_transform([{'a': i, 'b': s}], lambda v: v.a) -- as DuckDB
{{list_filter ; array_filter ; filter}}(l, lambda {{v: v > k ; v, nth: nth > 1}}) -- as DuckDB
{{list_reduce ; array_reduce ; reduce}}(list_append(l, 5), lambda {{a, v: a * 2 + v ; a, v, nth: a + nth ; a, v, nth: a + v * nth, 10}}) -- as DuckDB
list_reduce(words, lambda a, v: a || '-' || v, s) -- as DuckDB
{{[v + 1 FOR v IN l] ; [upper(v) FOR v IN words IF v > 'a']}} -- as DuckDB
list_reduce(l, lambda a, v: a + v * x) -- refused: cast the list to DOUBLE\[\]
{{l[2:] ; l[:k] ; k IN l ; p NOT IN words ; k IN [1, 2] ; xor(i, k) ; k ** 2 ; i + 1_000 ; CAST(i AS HUGEINT) // 2 ; CAST(d AS DATETIME) ; date(opened) ; [i, k, ] ; MAP {'a': i, '1': k}[p] ; CAST({'a': i} AS STRUCT(a DOUBLE)).a}} -- as DuckDB
{{list_median ; list_var_pop ; list_var_samp ; list_stddev_pop ; list_stddev_samp}}({{l ; [h, k, NULL, 3]}}) -- as DuckDB
{{list_select(l, [2, 1]) ; array_select(words, [1]) ; list_where([i, k], [k > 0 IS TRUE, true]) ; array_where([s], [true]) ; list_sort(list_distinct([k, NULL, k])) ; len(array_zip([i], [k, k]))}} -- as DuckDB
{{array_cat ; array_concat ; list_cat ; list_concat}}({{l, l ; l, NULL ; NULL, NULL ; words, words}}) -- as DuckDB
array_to_string({{l ; words ; [s] ; [n, k]}}, ',') -- as DuckDB
