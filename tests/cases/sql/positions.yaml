# A number in DISTINCT ON, or in parentheses in ORDER BY, is the position of an item and not a constant.
name: positions
inputs: {t: t/}
loop: {iterations: 1}
steps:
  firsts: SELECT DISTINCT ON (1) g, id FROM t
  lasts: SELECT DISTINCT ON (2) id, a % 3 AS x FROM t ORDER BY 2, 1 DESC
  lowest: SELECT id, a FROM t ORDER BY (2), 1 LIMIT 3
sinks:
  firsts: {from: firsts}
  lasts: {from: lasts}
  lowest: {from: lowest}
---
data:
  t/: SELECT i AS id, i % 4 AS g, i * 7 % 11 AS a, i * 5 % 7 AS b, i % 3 + 1 AS c, nullif(i % 6, 4) AS n FROM range(40) r(i)
oracle_steps:
  firsts: SELECT g, min(id) AS id FROM t GROUP BY g
