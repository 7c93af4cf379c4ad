# A subquery of its own and an outer column are the same in all rows, so they are no keys, and the total is there.
name: group_by_all_without_rows
inputs:
  t: t/
loop:
  iterations: 1
steps:
  subquery: SELECT (SELECT max(id) FROM t) AS top, count(*) AS n FROM t WHERE id > 99 GROUP BY ALL
  outer_column: SELECT l.* FROM t o, LATERAL (SELECT o.id, count(*) AS n FROM t WHERE t.k = o.id GROUP BY ALL) l
  correlated: SELECT (SELECT max(id) FROM t WHERE t.k = o.k) AS top, count(*) AS n FROM t o GROUP BY ALL
sinks:
  subquery: {from: subquery}
  outer_column: {from: outer_column}
  correlated: {from: correlated}
---
data:
  t/: SELECT i AS id, i % 3 AS k FROM range(6) t(i)
