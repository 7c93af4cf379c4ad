# DataFusion would count the rows without a match too.
name: count_of_a_table
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: SELECT count(u.*) AS n FROM t LEFT JOIN t u ON u.id = t.id + 5  # <- here
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, DATE '2024-01-01' AS day FROM range(9) r(i)
mentions: ["never NULL"]
