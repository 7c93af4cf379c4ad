# GROUP BY ALL does not group by constants alone, and the names after `*` are folded as any others are.
name: group_by_all_and_wildcards
inputs: {t: t/}
loop: {iterations: 2}
steps:
  nothing: SELECT 5 AS five, $iteration AS iteration, count(*) AS n FROM t WHERE id < 0 GROUP BY ALL
  keyed: SELECT 5 AS five, g, count(*) AS n FROM t WHERE id < 3 * $iteration - 3 GROUP BY ALL
  replaced: SELECT * EXCLUDE (Big) REPLACE (g + 1 AS G, id * 2 AS ID) FROM t
  qualified: SELECT a.* REPLACE (b.g + 1 AS G) FROM t a JOIN t b ON a.id = b.id + 1
sinks:
  nothing: {from: nothing}
  keyed: {from: keyed}
  replaced: {from: replaced}
  qualified: {from: qualified}
---
data:
  t/: SELECT i AS id, i % 4 AS g, i * 1e300 AS big FROM range(10) r(i)
oracle_steps:
  replaced: SELECT id * 2 AS id, g + 1 AS g FROM t
  qualified: SELECT a.id, b.g + 1 AS g, a.big FROM t a JOIN t b ON a.id = b.id + 1
