# Expressions that differ only in a cast, parentheses or a subquery, and aliases that hide a column.
name: similar_names
inputs:
  a: a/
  b: b/
  c: c/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 1 AS v
    next: SELECT v + 2 FROM knob
steps:
  sums: >
    SELECT sum(x) AS u, sum(CAST(x AS DOUBLE)) AS v, sum((x + k) * n) AS w, sum(x + k * n) AS o, avg(CAST(x AS
    DOUBLE) / 2) AS r, avg(x // 2) AS t FROM a
  running: >
    SELECT id, sum((x + k) * n) OVER (ORDER BY id) AS w, sum(x + k * n) OVER (ORDER BY id) AS o, lag((x), 1, 0) OVER
    (ORDER BY id) AS lg, nth_value((x), 2) OVER (ORDER BY id) AS nv FROM a
  subqueries: >
    SELECT sum(CASE WHEN k IN (SELECT k FROM c) THEN 1 ELSE 0 END) AS n, sum(CASE WHEN k IN (SELECT k FROM b) THEN 1
    ELSE 0 END) AS m FROM a
  ordered: SELECT k, sum(x) AS x FROM a GROUP BY k ORDER BY sum(x) DESC, k LIMIT 3
  beside_unnest: SELECT unnest([x, x + 1]) AS x, x AS k, k AS n, upper(s) AS s FROM a
sinks:
  sums: {from: sums}
  running: {from: running}
  subqueries: {from: subqueries}
  ordered: {from: ordered}
  beside_unnest: {from: beside_unnest}
---
data:
  a/: >
    SELECT i AS id, nullif(i * 7 % 13, 5) AS k, nullif(i * 37 % 21 - 6, 11) AS x, CAST(i % 5 AS INTEGER) AS n,
    ['red', '', NULL][1 + i % 3] AS s, [true, false, NULL, true][1 + i % 4] AS p, CASE WHEN i % 7 <> 3 THEN range(i
    % 4) END AS l FROM range(60) t(i)
  b/: >
    SELECT i AS bid, nullif(i * 5 % 17, 3) AS k, nullif(i % 9 - 2, 4) AS y, ['red', 'green', NULL, 'x'][1 + i % 4]
    AS t FROM range(30) t(i)
  c/: SELECT i * 2 AS k, nullif(i - 3, 2) AS z FROM range(10) t(i)
oracle_steps:
  ordered: SELECT k, sum(x) AS x FROM a GROUP BY k ORDER BY 2 DESC, k LIMIT 3
