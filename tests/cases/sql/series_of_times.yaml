# Series of dates and timestamps: steps of hours between dates, steps that do not divide the range, and the last instant.
name: series_of_times
inputs:
  spans: spans/
loop:
  iterations: 1
steps:
  hours: SELECT * FROM range(DATE '1992-01-01', DATE '1992-01-02', INTERVAL '6' HOUR)
  day_and_a_half: SELECT * FROM generate_series(DATE '1992-01-01', DATE '1992-01-07', INTERVAL '36' HOUR)
  days: SELECT id, unnest(range(first, final, INTERVAL '2' DAY)) AS day FROM spans
  months: SELECT id, unnest(range(first, final, INTERVAL '1' MONTH)) AS day FROM spans
  backwards: SELECT id, unnest(generate_series(final, first, INTERVAL '-7' DAY)) AS day FROM spans
  shifts: SELECT id, unnest(range(first, final, INTERVAL '100' HOUR)) AS shift FROM spans
  clocks_change: |
    SELECT date_part('day', value) AS day, date_part('hour', value) AS hour
    FROM range(TIMESTAMP '2024-03-09 02:30:00' AT TIME ZONE 'America/New_York',
               TIMESTAMP '2024-03-12 00:00:00' AT TIME ZONE 'America/New_York', INTERVAL '1' DAY)
  last_instant: |
    SELECT count(*) AS instants
    FROM generate_series(TIMESTAMP '2262-04-11T23:47:16.854775807', TIMESTAMP '2262-04-11T23:47:16.854775807',
                         INTERVAL '1' NANOSECOND)
sinks:
  hours: {from: hours}
  day_and_a_half: {from: day_and_a_half}
  days: {from: days}
  months: {from: months}
  backwards: {from: backwards}
  shifts: {from: shifts}
  clocks_change: {from: clocks_change}
  last_instant: {from: last_instant}
---
data:
  spans/: |
    SELECT id, first::DATE AS first, final::DATE AS final FROM (VALUES (1, '1992-01-01', '1992-01-10'),
    (2, '2024-01-31', '2024-05-15'), (3, '1969-12-30', '1969-12-30'), (4, '2001-02-02', '2001-02-01'),
    (5, NULL, '2001-01-01')) t(id, first, final)
# DuckDB's series always have timestamps, and its timestamps have no nanoseconds.
oracle_steps:
  hours: SELECT * FROM range(DATE '1992-01-01', DATE '1992-01-02', INTERVAL '6' HOUR) t(value)
  day_and_a_half: SELECT * FROM generate_series(DATE '1992-01-01', DATE '1992-01-07', INTERVAL '36' HOUR) t(value)
  days: SELECT id, CAST(unnest(range(first, final, INTERVAL '2' DAY)) AS DATE) AS day FROM spans
  months: SELECT id, CAST(unnest(range(first, final, INTERVAL '1' MONTH)) AS DATE) AS day FROM spans
  backwards: SELECT id, CAST(unnest(generate_series(final, first, INTERVAL '-7' DAY)) AS DATE) AS day FROM spans
  clocks_change: SELECT * FROM (VALUES (9, 2), (10, 3), (11, 3)) t(day, hour)
  last_instant: SELECT 1 AS instants
