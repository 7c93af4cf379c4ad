# Keys of a GROUP BY that differ only in a cast, parentheses or a subquery.
name: similar_group_keys
inputs: {t: t/}
loop: {iterations: 1}
steps:
  brackets: >
    SELECT (a + b) * c AS x, count(*) AS k FROM t GROUP BY (a + b) * c, a + b * c HAVING a + b * c > 5
    ORDER BY a + b * c DESC, x LIMIT 9
  casts: SELECT CAST(a AS DOUBLE) / 2 AS x, a // 2 AS y, count(*) AS k FROM t GROUP BY 1, y
  sets: >
    SELECT CAST(a AS DOUBLE) / 2 AS x, a // 2 AS y, grouping(a // 2) AS z, count(*) AS k FROM t
    GROUP BY ROLLUP (CAST(a AS DOUBLE) / 2, a // 2)
  subqueries: SELECT a IN (SELECT g FROM t) AS x, a IN (SELECT b FROM t) AS y, count(*) AS k FROM t GROUP BY 1, 2
sinks:
  brackets: {from: brackets}
  casts: {from: casts}
  sets: {from: sets}
  subqueries: {from: subqueries}
---
data:
  t/: SELECT i AS id, i % 4 AS g, i * 7 % 11 AS a, i * 5 % 7 AS b, i % 3 + 1 AS c, nullif(i % 6, 4) AS n FROM range(40) r(i)
