@integer = SMALLINT ; INTEGER ; BIGINT
@fraction = DECIMAL(12, 2) ; DECIMAL(18, 1) ; NUMERIC(20) ; NUMERIC ; DOUBLE PRECISION ; REAL ; FLOAT8

CAST({{h ; i ; w ; m ; r ; digits}} AS {{INTEGER ; BIGINT ; @fraction}})
CAST({{x ; n ; 1.005 ; 2.675 ; -0.125 ; x / 2 ; CAST(r AS FLOAT8)}} AS @fraction)
CAST({{m * 0.5 ; m / 4 ; r * 100 ; n * 0.5 ; 2.5 ; CAST(n AS FLOAT8) / 2 ; x ; f}} AS INTEGER)
CAST({{n ; m}} AS {{SMALLINT ; DECIMAL(4, 2)}})
CAST({{'12' ; ' 12 ' ; '+12' ; '-0' ; '12.5' ; '1e3' ; '' ; 'abc' ; '1,000' ; '.5' ; '1.005' ; '12.'}} AS {{INTEGER ; DECIMAL(12, 2) ; FLOAT8}})
CAST({{'NaN' ; 'inf' ; '-Infinity'}} AS FLOAT8)
CAST({{'true' ; 'T' ; 'yes' ; 'n' ; 'off' ; '1' ; '0' ; ' false ' ; 'maybe' ; '' ; i}} AS BOOLEAN)
CAST(ok AS INTEGER)
CAST({{i ; w ; m ; r ; x ; f ; ok ; d ; opened ; closed ; tz ; tm ; m * 1.15 ; m + 0.5 ; round(m, 1) ; round(r) ; floor(m) ; trunc(r, 2) ; 0.5 ; x / 3}} AS {{VARCHAR ; TEXT}})
CAST({{x * 1e20 ; x / 1e7 ; CAST('NaN' AS FLOAT8) ; CAST('inf' AS FLOAT8) ; coalesce(m, 0.0) ; coalesce(m, 0)}} AS VARCHAR)
CAST({{closed - opened ; INTERVAL '1 day' ; INTERVAL '90 minutes' ; INTERVAL '3 days 2 hours' ; INTERVAL '2 years' ; INTERVAL '14 months' ; e - d ; date_trunc('month', opened)}} AS VARCHAR)
{{i ; m ; ok ; d ; opened ; tz ; tm ; closed - opened}} || '!'
concat({{i ; m ; x ; ok ; d ; opened ; tz ; tm}}, '!')
concat_ws('|', id, {{i ; m ; d ; opened ; tz ; tm}})
CAST(s AS {{VARCHAR(2) ; CHAR(2)}})
CAST({{'2024-02-29' ; '20240229' ; '2023-02-29' ; ' 2024-02-29 ' ; '2024-02-29 23:00:00' ; '2024-02-29T23:00:00' ; '2024-02-29 23:00' ; '24-02-29' ; '' ; '2024-02-29 23:00:00.123456' ; '2024-02-29T23:00:00Z' ; '2024-02-29T23:00:00-05:00' ; '2024-02-29 23:00:00+02' ; d ; opened ; tz}} AS {{DATE ; TIMESTAMP ; TIMESTAMPTZ}})
CAST({{'2024-2-9' ; '2024/02/29' ; '2024-02-29 8:05:00'}} AS {{DATE ; TIMESTAMP ; TIMESTAMPTZ}})
TRY_CAST({{'2024/02/29' ; '2024-02-29 8:05:00' ; '2024-02-29T23:00:00-05:00' ; s}} AS {{DATE ; TIMESTAMP}})
CAST({{'08:30' ; '8:30:15' ; '08:30:15.25' ; '8:30 PM' ; '25:00' ; opened ; tm}} AS TIME)
CAST({{opened ; '2024-01-01 08:00:00.9996'}} AS {{TIMESTAMP(0) ; TIMESTAMP(3)}})
CAST(opened + INTERVAL '0.25 seconds' AS TIMESTAMP(0))
CAST(CAST({{opened ; tz ; d}} AS VARCHAR) AS {{TIMESTAMP ; TIMESTAMPTZ ; DATE}})
TRY_CAST({{s ; digits ; n ; m}} AS {{SMALLINT ; BIGINT ; DECIMAL(4, 1) ; DOUBLE}})

-- Values that share a result.
CASE WHEN ok THEN {{i ; w ; m ; x}} ELSE {{'0' ; 0 ; 0.5 ; NULL ; n ; r ; f}} END
CASE WHEN ok THEN '0' WHEN i > 0 THEN '10' ELSE {{i ; w ; m ; x ; 5}} END
CASE WHEN ok THEN {{m ; x}} ELSE '0.125' END
CASE WHEN ok THEN {{i ; m ; ok}} ELSE {{'none' ; s ; digits}} END
CASE WHEN ok THEN {{d ; opened ; tz}} ELSE {{'2020-01-01' ; e ; closed}} END
CASE WHEN i > 0 THEN ok ELSE 'false' END
CASE {{i ; m ; x}} WHEN {{'7' ; 2.5 ; 0 ; NULL}} THEN 'yes' ELSE 'no' END
{{coalesce ; nullif ; greatest ; least}}({{i ; w ; m ; x}}, {{'0' ; '7' ; 0 ; 0.5 ; NULL ; n ; r ; f ; digits}})
{{coalesce ; nullif ; greatest ; least}}({{'7' ; digits ; 7}}, {{i ; m ; 100}})
{{coalesce ; nullif ; greatest ; least}}({{d ; opened ; tz}}, {{'2023-01-01' ; e ; closed}})
{{coalesce ; nullif ; greatest ; least}}(s, {{'' ; p ; NULL}})
{{coalesce ; nullif ; greatest ; least}}(ok, false)
coalesce(ok, 'true')
{{coalesce(w, 0) ; greatest(w, 5) ; nullif(w, 0) ; CASE WHEN ok THEN w ELSE 5 END ; (w + 1) ; (w - i) ; (w * 3) ; w % 100 ; abs(w) ; nullif(i, 0.5) ; nullif(i, r)}} // 10
{{ifnull(i, 0) ; ifnull(i, '0') ; ifnull(m, 0.5) ; ifnull(s, 'none') ; ifnull(d, e) ; ifnull(w, 0) // 10 ; ifnull(ok, false) ; ifnull(opened, closed)}}
(SELECT max(v) FROM (SELECT {{i ; w ; m ; x}} AS v FROM t {{UNION ALL ; UNION ; EXCEPT}} SELECT {{'99' ; 99 ; 99.5 ; NULL ; digits FROM t ; n FROM t}}) AS q)
(SELECT max(v) FROM (SELECT '99' AS v {{UNION ALL ; UNION}} SELECT {{i ; m}} FROM t) AS q)
(SELECT max(v) // 10 FROM (SELECT w AS v FROM t UNION ALL SELECT {{0 ; u FROM t}}) AS q)
(SELECT max(v) FROM (VALUES {{(980), ('12400') ; ('980'), (12400) ; (1), (2.5) ; (NULL), (3) ; (1), ('a') ; (CAST(1 AS DECIMAL(4, 2))), (2.125)}}) AS q(v))
(ARRAY[{{i, '5' ; '5', i ; i, 0.5 ; m, 0.125 ; w, 1 ; i, digits}}])[{{1 ; 2}}]
{{i ; w ; m ; x ; f ; '7'}} {{IN ; NOT IN ; > ALL ; = ANY}} (SELECT {{n ; w ; r ; x ; 2.01 ; 0.1}} FROM t WHERE id < 6)
digits {{= 7 ; = i ; IN (7, 12)}}
{{ok = 'true' ; ok = 1 ; ok > false ; ok IS UNKNOWN ; ok IS NOT FALSE ; ok AND NULL ; ok OR NULL ; NOT ok ; NULL = NULL ; i IS NOT DISTINCT FROM NULL ; NULL IN (1)}}
(i, k) {{= ; <> ; < ; >=}} {{(7, 2) ; (7, NULL) ; (n, h)}}
{{(i, k) IN ((7, 2), (0, NULL)) ; (i, ok) IS NULL ; (i, ok) IS NOT NULL ; (m, k) = (2.01, 0)}}
{{cast_to_type(m, i) ; cast_to_type(digits, x) ; cast_to_type(opened, s) ; row(i, k) = row(7, 2)}}
