# 25 days have more milliseconds than an INT holds, but only those of the last minute count.
name: part_of_a_long_duration
inputs: {t: t/}
loop: {iterations: 5}
steps:
  q: SELECT id, date_part('millisecond', closed - opened) AS taken FROM t WHERE id = 22 + $iteration
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, TIMESTAMP '2024-01-01' AS opened, TIMESTAMP '2024-01-01' + to_days(CAST(i AS INT)) + to_milliseconds(i * 7001) AS closed FROM range(30) r(i)
