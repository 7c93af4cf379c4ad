# A row may begin with any expression, also in a rule. Two named windows may differ only in a cast.
name: rows_and_windows_of_expressions
inputs:
  t: t/
loop:
  iterations: 1
state:
  rules: {start: "SELECT 1 AS rule_id, '(t.s.x, k) = (1, 1)' AS predicate, 5 AS weight"}
steps:
  compared: SELECT id FROM t WHERE (CAST(seen AS DATE), k) > (DATE '2024-03-02', 0)
  listed: SELECT id FROM t WHERE (k + 1, id) IN (SELECT k, id - 1 FROM t)
  counted: SELECT count(DISTINCT (id % 2, k)) AS n FROM t
  scored: SELECT id, rule_score(rules) AS score FROM t
  windows: |
    SELECT id, count(*) OVER by_day AS a, count(*) OVER by_moment AS b
    FROM t WINDOW by_day AS (PARTITION BY CAST(seen AS DATE)), by_moment AS (PARTITION BY seen)
sinks:
  compared: {from: compared}
  listed: {from: listed}
  counted: {from: counted}
  scored: {from: scored}
  windows: {from: windows}
---
data:
  t/: |
    SELECT i AS id, i % 3 AS k, {'x': i % 2} AS s, TIMESTAMP '2024-03-01' + INTERVAL (i * 7) HOUR AS seen
    FROM range(9) t(i)
