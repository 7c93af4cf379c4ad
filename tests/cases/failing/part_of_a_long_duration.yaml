# 25 days have more milliseconds than an INT holds. Arrow would give NULL.
name: part_of_a_long_duration
inputs: {t: t/}
loop: {iterations: 5}
steps:
  q: SELECT id, date_part('millisecond', closed - opened) AS taken FROM t WHERE id = 22 + $iteration
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, TIMESTAMP '2024-01-01' AS opened, TIMESTAMP '2024-01-01' + to_days(CAST(i AS INT)) AS closed FROM range(30) r(i)
oracle_steps:
  q: SELECT id, CAST(id * 86400000 AS INT) AS taken FROM t WHERE id = 22 + $iteration
fails_at: 3
mentions: ["overflows an INT"]
