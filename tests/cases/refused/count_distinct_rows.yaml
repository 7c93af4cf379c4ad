# DataFusion would always give 1.
name: count_distinct_rows
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: SELECT count(DISTINCT *) AS n FROM t  # <- here
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, DATE '2024-01-01' AS day FROM range(9) r(i)
mentions: ["list the columns"]
