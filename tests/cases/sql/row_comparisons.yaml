# Rows are compared field by field, and ANY item by item, so a NULL can make the result unknown.
name: row_comparisons
inputs: {t: t/}
loop: {iterations: 1}
steps:
  joined: SELECT t.id, u.id AS other FROM t JOIN t u ON (t.n, t.g) = (u.n, u.g)
  listed: SELECT id FROM t WHERE (n, g) NOT IN ((1, 1), (2.0, 2))
  ordered: SELECT id, (n, g) >= (2, 2) AS x, (g, n) BETWEEN (1, 2) AND (2, 3) AS y, (n, g) <> (1, 2) AS z FROM t
  in_lists: SELECT id, g = ANY([1, n]) AS x, g > ANY([1, n]) AS y, g <> ANY([1, n]) AS z FROM t
sinks:
  joined: {from: joined}
  listed: {from: listed}
  ordered: {from: ordered}
  in_lists: {from: in_lists}
---
data:
  t/: SELECT i AS id, i % 4 AS g, i * 7 % 11 AS a, i * 5 % 7 AS b, i % 3 + 1 AS c, nullif(i % 6, 4) AS n FROM range(40) r(i)
oracle_steps:
  joined: SELECT t.id, u.id AS other FROM t JOIN t u ON t.n = u.n AND t.g = u.g
  listed: SELECT id FROM t WHERE NOT (n = 1 AND g = 1 OR n = 2 AND g = 2)
  ordered: >
    SELECT id, n > 2 OR n = 2 AND g >= 2 AS x, (g > 1 OR g = 1 AND n >= 2) AND (g < 2 OR g = 2 AND n <= 3) AS y,
    n <> 1 OR g <> 2 AS z FROM t
