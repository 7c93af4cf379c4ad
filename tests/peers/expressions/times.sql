@day_part = 'year' ; 'quarter' ; 'month' ; 'week' ; 'day' ; 'dow' ; 'isodow' ; 'doy' ; 'isoyear' ; 'YEAR' ; 'years' ; 'days'
@time_part = 'hour' ; 'minute' ; 'second' ; 'millisecond' ; 'microsecond' ; 'epoch' ; 'minutes'
@interval = INTERVAL '1 day' ; INTERVAL '1 month' ; INTERVAL '-1 year' ; INTERVAL '2' WEEK ; INTERVAL '36 hours' ; INTERVAL '90' MINUTE ; INTERVAL '1 month 1 day' ; INTERVAL '1.5 days' ; INTERVAL '1.5 seconds' ; INTERVAL '1.5 months' ; INTERVAL '24 hours' ; CAST('3 days' AS INTERVAL) ; INTERVAL '-1 day 2 hours'

date_part({{@day_part ; @time_part}}, {{d ; opened ; tz}})
date_part(@time_part, tm)
{{datepart ; datetrunc}}('month', opened)
date_part({{'year' ; 'month' ; 'day' ; @time_part}}, {{closed - opened ; opened - closed ; closed - d ; tz - closed ; INTERVAL '14 months 40 days 30 hours 90 minutes 75.5 seconds' ; INTERVAL '-90 minutes' ; INTERVAL '1 year' ; closed - opened + INTERVAL '1 hour'}})
extract({{YEAR ; MONTH ; DAY ; DOW ; ISODOW ; DOY ; WEEK ; QUARTER ; HOUR ; MINUTE ; SECOND ; EPOCH ; MILLISECONDS}} FROM {{d ; opened}})
extract({{DAY ; HOUR ; MINUTE ; SECOND ; EPOCH}} FROM closed - opened)
{{date_part('year', d) ; extract(YEAR FROM d) ; extract(MONTH FROM d) ; date_part('minute', closed) ; extract(DAY FROM closed - opened)}} {{// 10 ; // 60 ; * 10000000 ; % 4}}
date_trunc({{'year' ; 'quarter' ; 'month' ; 'week' ; 'day' ; 'hour' ; 'minute' ; 'second' ; 'millisecond' ; 'MONTH'}}, {{d ; opened ; tz}})
{{d ; opened ; tz}} {{+ ; -}} @interval
opened + INTERVAL {{'01:30:00' ; '1 day ago'}} -- refused: name each unit
tm {{+ ; -}} {{INTERVAL '90 minutes' ; INTERVAL '36 hours'}}
{{d + 1 ; d - 30 ; d + k ; k + d ; d - h ; e - d ; (e - d) // 7 ; (e - d) / 365.25 ; e - d > 30 ; d + tm ; d - DATE '2024-01-01' ; d - '2024-01-01' ; abs(e - d)}}
{{closed - opened ; opened - closed ; closed - d ; d - closed ; tz - opened ; d + (closed - opened) ; opened + (closed - opened) ; -1 * (closed - opened) ; (closed - opened) + (closed - opened) ; (closed - opened) * 2 ; (closed - opened) / 2 ; closed - '2024-01-01'}}
{{d ; opened}} + {{k * INTERVAL '1 day' ; INTERVAL '1 month' * k ; INTERVAL '1 hour' * 1.5 ; INTERVAL '1 day' / 2 ; (INTERVAL '1 day' + INTERVAL '2 hours') ; CASE WHEN ok THEN INTERVAL '12 hours' ELSE INTERVAL '1 day' END ; CAST(k || ' days' AS INTERVAL) ; CAST(k || ' hours' AS INTERVAL) ; -INTERVAL '1 day'}}
d + INTERVAL '1 day' {{+ INTERVAL '2 hours' ; > e ; = e ; - opened}}
{{date_trunc('month', d) + INTERVAL '1 month' - INTERVAL '1 day' ; date_trunc('month', d) = DATE '2024-01-01' ; d - date_trunc('year', d)}}
closed - opened {{> ; = ; <=}} {{INTERVAL '1 day' ; INTERVAL '1 month' ; INTERVAL '90 minutes' ; '1 day' ; closed - d}}
{{INTERVAL '1 month' = INTERVAL '30 days' ; INTERVAL '1 day' < INTERVAL '25 hours' ; INTERVAL '1 year' > INTERVAL '364 days'}}
{{d ; opened ; tz}} {{= ; < ; >=}} {{e ; closed ; tz ; '2024-02-29' ; '2021-01-03 00:00:00' ; '2024-02-29 12:00:00' ; DATE '2021-01-03' ; TIMESTAMP '2024-02-29 12:00:00' ; '2024-01-01 09:00:00+02:00'}}
{{d ; opened}} {{BETWEEN '2023-01-01' AND '2024-02-29' ; IN ('2021-01-03', '2024-02-29') ; BETWEEN e AND closed}}
tm {{= ; <}} {{'08:00' ; TIME '12:30:45'}}
{{opened ; tz}} AT TIME ZONE {{'UTC' ; 'America/New_York' ; 'Asia/Kolkata' ; 'EST' ; 'UTC' AT TIME ZONE 'Europe/Berlin'}}
{{CAST(tz AT TIME ZONE 'Asia/Tokyo' AS DATE) ; extract(HOUR FROM tz AT TIME ZONE 'Asia/Tokyo') ; timezone('Asia/Tokyo', tz)}}
{{make_date(2024, 2, 29) ; make_date(2023, 2, 29) ; make_date(2000 + k, abs(k) + 1, 15) ; make_date(2024, 13, 1) ; make_time(8, 30, 15) ; make_time(25, 0, 0)}}
date_bin({{INTERVAL '15 minutes' ; INTERVAL '7 days'}}, opened, TIMESTAMP '2001-01-01')
to_timestamp({{n ; x ; m ; 2.01 ; 1700000000 ; 1700000000.5}})
{{(d, e) OVERLAPS (DATE '2024-01-01', DATE '2024-02-01') ; TIMESTAMP '2024-01-01 08:00:00+02:00' ; TIMESTAMPTZ '2024-01-01 08:00:00+02:00' ; DATE '2024-01-01 23:00:00-05:00'}}

-- Formats without `%` are PostgreSQL's.
to_char({{d ; opened ; tz}}, {{'YYYY-MM' ; 'YYYY-MM-DD' ; 'yyyymmdd' ; 'DD/MM/YY' ; 'YYYY-MM-DD HH24:MI:SS' ; 'HH12:MI AM' ; 'HH:MI pm' ; 'Mon YYYY' ; 'FMMonth FMDD, YYYY' ; 'FMDay' ; 'YYYY-"Q"Q' ; 'IYYY-IW' ; 'SS.MS' ; 'SS.US' ; 'YYYY-MM-DD"T"HH24:MI' ; 'Dy DDD ID' ; NULL}}) -- as PostgreSQL
to_char(d, {{'DD-MON-YYYY' ; 'Month' ; 'Day' ; 'dy' ; 'D' ; 'WW' ; 'yyyy-MM-dd HH:mm:ss' ; 'DDth' ; 'J' ; 'SSSS'}}) -- refused: %Y
to_char(tm, 'HH24:MI:SS') -- as PostgreSQL
to_char(closed - opened, 'HH24:MI:SS') -- refused: CAST
to_char({{i ; m}}, {{'999999' ; 'FM999,990.00'}})
to_date({{'2024-01-05', 'YYYY-MM-DD' ; '20240105', 'YYYYMMDD' ; '05/01/2024', 'DD/MM/YYYY' ; '5/1/2024', 'MM/DD/YYYY' ; '03/04/24', 'DD/MM/YY' ; '03/04/69', 'DD/MM/YY' ; '03/04/70', 'DD/MM/YY' ; '05 Jan 2024', 'DD Mon YYYY' ; 'January 5, 2024', 'Month DD, YYYY' ; '2023-02-29', 'YYYY-MM-DD' ; CAST(d AS VARCHAR), 'yyyy-mm-dd'}}) -- as PostgreSQL
CAST(to_timestamp({{'2024-01-05 14:30:15', 'YYYY-MM-DD HH24:MI:SS' ; '05/01/2024 02:30 PM', 'DD/MM/YYYY HH12:MI AM' ; '2024-01-05', 'YYYY-MM-DD'}}) AS TIMESTAMP) -- as PostgreSQL
{{to_date('2024-03', 'YYYY-MM') ; to_date('2024', 'YYYY') ; to_timestamp('2024-01-05 14', 'YYYY-MM-DD HH24')}}
@hours = (closed - opened) * 20 ; (opened - date_trunc('day', opened)) + (opened - date_trunc('day', opened)) ; (closed - opened) - (opened - date_trunc('day', opened)) ; coalesce(20 * (closed - opened), closed - opened)
extract(epoch FROM @hours)
extract(day FROM (closed - opened) * 20) * 24 + extract(hour FROM (closed - opened) * 20)
extract(day FROM {{INTERVAL '1 month 1 day' * 0.99 ; INTERVAL '1.3 weeks'}})
opened + {{INTERVAL '1.3 years' ; -INTERVAL '1.3 years' ; INTERVAL '-1.33 decades' ; INTERVAL '1.3y 1.35 months' ; CAST(id || '.3 years' AS INTERVAL) ; INTERVAL '1.5' SECOND}}
opened + INTERVAL '1.5' {{DAY ; HOUR}} -- refused: must be whole
CAST(nullif(d, opened) AS VARCHAR)
