@part = year ; quarter ; month ; week ; weekofyear ; day ; dayofmonth ; dayofweek ; weekday ; isodow ; dayofyear ; isoyear ; yearweek ; decade ; century ; millennium ; hour ; minute ; second ; millisecond ; microsecond ; epoch ; epoch_ms ; epoch_us ; dayname ; monthname ; last_day ; days_in_month
@unit = 'year' ; 'quarter' ; 'months' ; 'week' ; 'DAY' ; 'hour' ; 'minute' ; 'second' ; 'millisecond' ; 'decade' ; 'century' ; 'isoyear'

@part({{d ; opened ; tz}})
{{date_part('dayofweek', d) ; date_part('century', opened) ; epoch_ms(n) ; date_add(d, k) ; date_add(opened, INTERVAL 1 MONTH)}} -- as DuckDB
{{date_diff ; date_sub}}(@unit, {{d, e ; opened, closed ; closed, d}}) -- as DuckDB
{{datediff('day', '2020-01-01'::DATE, d) ; datesub('hour', tz, tz + INTERVAL 90 MINUTE) ; date_diff(CASE WHEN ok THEN 'day' ELSE 'year' END, d, e)}} -- as DuckDB
CAST(age({{d, e ; closed, opened ; opened, closed}}) AS VARCHAR) -- as DuckDB
time_bucket(INTERVAL {{7 DAY ; 2 DAY ; 3 MONTH ; 1 YEAR ; 5 HOUR}}, {{d ; opened ; tz ; d, DATE '2001-02-01' ; opened, INTERVAL 1 DAY ; opened, closed}}) -- as DuckDB
{{make_timestamp(2024, 2, h + 8, 1, 2, 3.5) ; make_timestamp(n)}} -- as DuckDB
opened + {{to_years ; to_quarters ; to_months ; to_weeks ; to_days ; to_hours ; to_minutes ; to_seconds ; to_milliseconds ; to_microseconds}}(k) -- as DuckDB
opened + INTERVAL ({{k ; k + 1}}) {{DAY ; MONTH ; HOUR}} -- as DuckDB
strftime({{d ; opened ; tz}}, {{'%Y-%m' ; '%c|%x|%X|%T' ; '%a %A %b %B %-d %-m %y %%' ; '%I:%M %p %f %g %n' ; '%j %U %W %V %G %u %w %z'}}) -- as DuckDB
strftime('%Y', d) -- as DuckDB
{{strptime ; try_strptime}}(strftime(opened, {{'%d/%m/%Y'), '%d/%m/%Y' ; '%b %-d, %y %I:%M %p'), '%b %d, %y %I:%M %p' ; '%Y%j %H.%f'), '%Y%j %H.%f' ; '%G-%V-%u'), '%G-%V-%u' ; '%B %Y'), ['%d.%m.%Y', '%B %Y'] ; '%c -03:30'), '%c %z'}}) -- as DuckDB
{{strptime ; try_strptime}}({{CAST(nullif(n, 0) AS VARCHAR) ; digits ; '19000231'}}, {{'%Y%m%d' ; '%Y'}}) -- as DuckDB
{{strftime(d, '%Q') ; date_diff('fortnight', d, e)}} -- refused: does not know `%Q`|has no unit
