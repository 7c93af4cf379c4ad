@name = 'MARTHA' ; 'Müller' ; 'two wrods' ; '' ; repeat('ab c', 40)
@pattern = '[a-z]+' ; '([A-Za-z])([0-9])?' ; 'x*' ; '' ; p
@json = (['{"a": {"b": [1, 2.50, "x\"y"], "c": null}, "d": "é\u00e9"}', '[1, {"a": 1e2}]', '"a"', ' {"a": true, "a": 2} ', '{}', '-7'])[id + 1]

{{jaro_similarity ; jaro_winkler_similarity ; damerau_levenshtein ; editdist3 ; jaccard}}({{s ; repeat(s || 'ba', 25)}}, {{p ; reverse(s) ; @name}}) -- as DuckDB
{{hamming(s, upper(s)) ; mismatches(p, 'a') ; jaro_winkler_similarity(s, 'A123', 0.9)}} -- as DuckDB
{{strip_accents ; nfc_normalize ; len ; strlen ; lcase ; ucase ; unicode ; ord ; regexp_escape}}({{s ; p || 'Núñez Øre é'}}) -- as DuckDB
{{prefix ; suffix ; string_split ; split ; str_split}}(s, {{p ; ',' ; '' ; NULL}}) -- as DuckDB
{{regexp_extract ; regexp_extract_all ; regexp_matches ; regexp_full_match ; regexp_split_to_array}}(s, @pattern) -- as DuckDB
{{regexp_extract ; regexp_extract_all}}(s, '([a-z])([0-9])?', {{1 ; 2 ; 1, 'i'}}) -- as DuckDB
{{regexp_matches ; regexp_full_match ; string_split_regex ; str_split_regex}}(s, 'a.*', 'i') -- as DuckDB
regexp_extract(s, '(') -- refused: has a bad pattern '\(': unclosed group
printf({{'%05d|%-4s|%+d|%x', i, p, k, b ; '%8.2f %e %g%%', x, x, x ; '%,d %s %.1f', n, ok, m ; 'none'}}) -- as DuckDB
format({{'{} {} {}', i, x, s ; '{1:>6}|{0:.2f}|{2:,}|{2:09d}', x, p, n ; '{:*^7} {}', p, d}}) -- as DuckDB

{{json_extract ; json_extract_string ; json_value ; json_exists ; json_type ; json_array_length ; json_keys}}(@json, {{'$' ; 'a' ; '$.a.b' ; '$.a.b[1]' ; '$.a.b[#-1]' ; '$.a.c' ; '/1/a' ; '$."d"'}}) -- as DuckDB
@json {{-> 'a' ->> 'b' ; -> 1 ; ->> -1 ; ->> '$.a.b[*]' ; -> '$.*' ; ::JSON ->> 'd'}}
{{json ; json_valid ; json_type ; json_keys ; json_array_length}}({{@json ; digits}}) -- as DuckDB
{{json_extract_path ; json_extract_path_text}}(@json, 'd') -- as DuckDB
{{to_json ; json_quote}}({{s ; i ; x ; m ; ok ; d ; l}}) -- as DuckDB
{{row_to_json(struct_pack(a := i, b := words)) ; array_to_json(l) ; json_object('s', s, 'in', json_array(i, NULL, @json -> 'a'))}} -- as DuckDB
{{s[2] ; s[k] ; s[2:] ; s[:-2] ; s[k:h] ; s[-3:] ; substr(s, k) ; substr(s, -3, 2) ; substr(s, 2, k) ; substring(s, 0, k) ; s ^@ p ; p IN s ; s.trim().upper() ; s.split(',')[1].len()}} -- as DuckDB
{{json_extract ; json_extract_string}}(@json, ['$.a.b', 'd']) -- as DuckDB
regexp_extract(s, '([A-Z])([0-9]+)', ['letter', 'number']).number -- as DuckDB
{{CAST(to_json(l) AS INT[]) ; CAST(to_json(words) AS VARCHAR[]) ; CAST('[1, 2]' AS INT[]) ; CAST(to_json(CAST(i AS VARCHAR)) AS BIGINT) ; TRY_CAST(s AS INT[]) ; from_json(to_json([x, 2.6]), '["BIGINT"]') ; json_transform(json_object('a', l), '{"a": ["DOUBLE"], "b": "INT"}').a}} -- as DuckDB
from_json(s, p) -- refused: takes a text and its structure
s COLLATE NOCASE -- refused: COLLATE is not supported; compare `lower
{{(@json -> 'a' -> 'b') ->> 1 ; (@json -> '$.a') -> 'b' ; (@json -> 1) ->> 'a' ; (@json -> 'a') ->> '$.b[#-2]' ; (@json -> 'x') ->> '$[*]'}} -- as DuckDB
{{sha256(s) ; sha256('a') ; sha256(CAST(p AS BYTEA)) ; left(sha256(s || p), 8) ; sha256(sha256(s))}} -- as DuckDB
{{hex ; to_hex}}({{s ; i ; n ; w ; -1 ; 0 ; 255 ; CAST(p AS BYTEA) ; NULL::text}}) -- as DuckDB
string_to_array(s, {{p ; ',' ; ',,' ; '' ; NULL}}) -- as DuckDB
split_part(s, {{'' ; p}}, {{1 ; 2 ; 9 ; -1 ; -9}}) -- as DuckDB
encode(sha256(CAST(p AS BYTEA)), {{'hex' ; 'base64'}}) -- as PostgreSQL
{{s ; i + 1 ; length(s) ; NOT ok ; l[1] ; 'a' ; i = k}} {{ISNULL ; NOTNULL}}
