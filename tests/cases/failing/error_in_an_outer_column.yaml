# The row that holds the error still gets it from a subquery that names its column.
name: error_in_an_outer_column
inputs: {t: t/}
loop: {iterations: 4}
steps:
  c: SELECT id, 6 // items AS bad FROM t
  asked: SELECT id, (SELECT count(*) FROM t o WHERE o.id < c.bad) AS n FROM c
  q: SELECT * FROM asked WHERE id = 21 + $iteration
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(60) r(i)
oracle_steps:
  c: SELECT id, CASE WHEN id <> 24 THEN 3 WHEN $iteration = 3 THEN error('zero') END AS bad FROM t
fails_at: 3
mentions: [zero]
