# Dates and timestamps as values, keys and arguments.
name: dates
inputs:
  visits: visits/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  recent: SELECT id, day, seen FROM visits CROSS JOIN knob WHERE id >= k AND day > DATE '2024-01-20'
  rows_kept: |
    SELECT id, day, seen, CAST(extract(month FROM day) AS BIGINT) AS month, CAST(seen AS DATE) AS seen_day
    FROM recent
  by_day: SELECT day, count(*) AS n, max(seen) AS latest FROM recent GROUP BY day
sinks:
  rows_kept: {from: rows_kept}
  by_day: {from: by_day}
---
data:
  visits/: |
    SELECT i AS id, DATE '2024-01-01' + nullif(i * 7 % 90, 35)::INT AS day, TIMESTAMP '2024-01-01' + INTERVAL (i *
    977) MINUTE AS seen FROM range(200) t(i)
