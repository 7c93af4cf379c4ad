@count = 0 ; 1 ; 3 ; -1 ; -2 ; 100 ; k

{{length ; char_length ; character_length ; octet_length ; bit_length ; upper ; lower ; initcap ; reverse ; ascii ; md5 ; trim ; ltrim ; rtrim ; btrim}}({{s ; 'o''neil mc-donald 3rd' ; NULL::text ; chr(9) || ' a ' || chr(10)}})
{{left ; right ; repeat ; substr ; substring ; lpad ; rpad}}(s, @count)
{{substr ; substring}}(s, @count, {{0 ; 2 ; 100 ; k ; NULL}})
{{substring(s FROM 2) ; substring(s FROM 2 FOR 2) ; substring(s FOR 2) ; substring(s FROM 0 FOR 2) ; substring(s FROM '[0-9]+') ; substring(s, '2')}}
{{lpad ; rpad}}({{s ; digits}}, {{0 ; 2 ; 8 ; -1}}, {{'0' ; 'xy' ; '' ; NULL}})
{{strpos ; instr ; starts_with ; ends_with ; contains ; ltrim ; rtrim ; btrim ; trim ; levenshtein ; concat ; string_to_array}}(s, {{p ; '' ; 'a' ; ' ' ; ',' ; NULL}})
position({{p ; '' ; 'Ü'}} IN s)
trim({{BOTH ; LEADING ; TRAILING}} {{'A2' ; ' ' ; p}} FROM s)
{{replace ; translate}}(s, {{p ; '' ; 'ab' ; 'aa' ; 'é'}}, {{'' ; 'XY' ; p ; NULL}})
split_part(s, {{',' ; '' ; p ; ',,'}}, {{1 ; 2 ; 3 ; 9 ; -1 ; 0}})
overlay(s PLACING 'XY' FROM {{1 ; 2 ; 2 FOR 0 ; 2 FOR 5 ; 20}})
{{concat(s, NULL, p) ; concat(NULL) ; s || NULL ; s || p ; concat_ws('-', s, NULL, p) ; concat_ws(NULL, s) ; concat_ws(p, s, s) ; concat_ws('-', NULL)}}
{{chr(65) ; chr(233) ; chr(b + 1) ; to_hex(abs(i)) ; to_hex(n) ; to_hex(255)}}
{{encode(CAST(p AS BYTEA), 'hex') ; encode(CAST(p AS BYTEA), 'base64') ; decode('6162', 'hex') ; decode('YQ==', 'base64') ; encode(sha256(CAST(p AS BYTEA)), 'hex') ; sha224(CAST(p AS BYTEA)) ; sha384(CAST(p AS BYTEA)) ; sha512(CAST(p AS BYTEA))}}
s {{= ; < ; >=}} {{p ; 'a' ; 'A132 ' ; 'Cafe'}}

s {{LIKE ; NOT LIKE ; ILIKE ; NOT ILIKE ; ~~}} {{'A%' ; 'a%' ; '%e' ; '%o%o%' ; '____' ; '' ; '%' ; 'Caf_ %' ; '%über' ; '%\_%' ; '%\%%' ; '%.%' ; '%\\%' ; '[A]%' ; 'x%line' ; p ; '%' || p || '%' ; NULL}}
s {{LIKE ; ILIKE}} {{'%!_%' ; '%!%%' ; '%\%' ; '%!!%'}} ESCAPE '!'
s {{SIMILAR TO ; NOT SIMILAR TO}} {{'[A-Z]\d+' ; '[A-Z][0-9]{3}' ; 'A132|x' ; '(A|B)1+32' ; '\w+' ; '\s+two\s\w+ ' ; '[A-Z][\d]+' ; '[[:alpha:]][[:digit:]]*' ; '\D\d*' ; '[^a-z]+' ; 'a\,b,+c' ; 'A132?' ; ''}}
s SIMILAR TO {{'A%' ; 'A_3_' ; '%(two|Caf)%' ; 'A.32' ; '%\.%' ; '%\_%' ; '%[%]%' ; '%\d\d%'}} -- as PostgreSQL
@pattern = '[0-9]+' ; '^[A-Z]\d+$' ; '\w+' ; '\s' ; '^$' ; '' ; 'a|o' ; '(?i)caf' ; '^line' ; '\.' ; '(\d)(\d)' ; '^([A-Z]+-)?x([0-9]+)' ; '(a)|(o)' ; '\d*?' ; '\ytwo\y' ; '\mtwo\M' ; p ; NULL
-- These mean what they do in DuckDB, which lacks most of the functions.
@disputed = 'x.*e' ; '[[:upper:]]{2}' ; '[^,]*' ; '\btwo\b'
s {{~ ; ~* ; !~ ; !~*}} @pattern
{{regexp_like ; regexp_match ; regexp_count ; regexp_instr}}(s, @pattern)
{{regexp_like ; regexp_match}}(s, {{'a(\d)' ; '^line'}}, {{'i' ; 'm' ; 's'}})
{{regexp_count(s, 'o', 6) ; regexp_count(s, 'a', 1, 'i') ; regexp_instr(s, 'o', 1, 2) ; regexp_instr(s, 'o', 6) ; regexp_instr(s, '\d+', 1, 1, 1)}}
(regexp_match(s, '^([A-Z]+-)?x([0-9]+)'))[{{1 ; 2}}]
regexp_replace(s, {{@pattern ; @disputed}}, {{'#' ; '#', 'g' ; '', 'gi'}})
regexp_replace(s, '([A-Za-z])([0-9])', {{'\2\1' ; '\10\2' ; '\1_\2' ; '\1a' ; '$1' ; '$USD' ; '$' ; '$$' ; '${1}' ; '\\' ; '\\1' ; '<\&>' ; '<\0>' ; '&' ; p ; '\2' || p ; NULL}}{{) ; , 'g')}}
regexp_replace(s, {{'^([A-Z])\d+$' ; '^.*(\d).*$' ; '^(a),.*$' ; '(z)?A'}}, {{'\1' ; '[\1]'}})

{{cardinality(l) ; array_length(l, 1) ; l[1] ; l[0] ; l[9] ; l[-1] ; l[k] ; l[1:2] ; l[2:9] ; l[0:1] ; l[3:1] ; words[2]}}
{{array_append ; array_position ; array_positions}}(l, {{1::bigint ; n ; NULL}})
{{array_remove ; array_has ; array_contains}}(l, {{3::bigint ; n}})
{{array_prepend(n, l) ; array_cat(l, l) ; array_cat(l, NULL) ; l || l ; l || n ; n || l ; array_replace(l, 3::bigint, 9::bigint) ; array_ndims(ARRAY[n])}}
{{array_to_string(l, ',') ; array_to_string(words, '') ; array_to_string(words, ',', '*') ; array_to_string(words, NULL) ; string_to_array(s, ',', '')}}
l {{= ; < ; @> ; <@ ; &&}} {{ARRAY[1, 2]::bigint[] ; ARRAY[7]::bigint[] ; l}}
{{n ; 1}} {{= ANY ; <> ALL ; > ANY ; > ALL}} (l)
{{array_reverse ; list_max ; list_sum ; list_avg ; array_pop_back ; array_pop_front ; array_length}}(l)
{{array_sort(array_distinct([id, 2, 2])) ; array_sort(l, 'ASC', 'NULLS LAST') ; array_slice(l, 2, 3) ; array_slice(l, -2, -1) ; array_has_all(l, [1]) ; array_has_any(l, [1, 7]) ; array_sort(array_intersect(l, [1, 2])) ; array_resize(l, 2) ; flatten([l, l]) ; range(k) ; range(1, k) ; generate_series(1, 3, 2)[2] ; array_extract(l, 2)}}
{{array_concat ; list_cat ; list_concat ; list_has_all ; list_has_any}}(l, [1, 7])
{{array_indexof ; array_push_back ; list_append ; list_contains ; list_element ; list_extract ; list_has ; list_indexof ; list_position ; list_resize}}(l, 2)
{{list_any_value(l) ; list_reverse(l) ; list_product(l) ; list_prepend(n, l) ; list_slice(l, 1, 2) ; list_sort(list_distinct([id, 2, 2])) ; list_sort(list_intersect(l, [1, 2])) ; list_sort([id, 3], 'DESC') ; array_length(list_zip([1, 2], [id]))}}
{{list_distance([1.0, id], [4.0, 2.0]) ; array_distance([1.0, id]::FLOAT8[2], [4.0, 2.0]::FLOAT8[2]) ; array_push_front(l, n) ; array_dims(l) IS NULL AND id > 1}}
{{map_keys ; map_values}}(map(['a', 'b'], [i, k]))
{{element_at ; map_extract}}(map(['a', 'b'], [i, k]), {{'a' ; 'z'}})
{{map(['a', 'b'], [i, k])['b'] ; map_entries(map(['a'], [id]))[1]['value'] ; union_tag(i) ; union_extract(i, 'a')}}
split_part({{'a:::b' ; s}}, {{'::' ; ',,'}}, {{-1 ; -2 ; -9 ; nullif(k, 0)}})
