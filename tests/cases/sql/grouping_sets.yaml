# ROLLUP, CUBE and GROUPING SETS, DISTINCT ON, and set operations that count repeats.
name: grouping_sets
inputs:
  a: a/
  b: b/
  e: e/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 1 AS v
    next: SELECT v + 2 FROM knob
steps:
  rolled_up: SELECT k, p, count(*) AS n, grouping(k, p) AS g FROM a GROUP BY ROLLUP (k, p)
  cubed: SELECT n, p, sum(x) AS t, grouping(p) + 1 AS g FROM a GROUP BY CUBE (n, p) HAVING sum(x) > 3
  sets: SELECT n, p, s, count(DISTINCT x) AS t FROM a GROUP BY n, GROUPING SETS ((p), (s), ())
  of_nothing: SELECT k, count(*) AS n FROM e GROUP BY ROLLUP (k)
  first_of_each: SELECT DISTINCT ON (k) k, id FROM a ORDER BY k, x DESC, id
  in_both: SELECT k FROM a INTERSECT ALL SELECT k FROM b
  left_over: SELECT k, s FROM a EXCEPT ALL SELECT k, t FROM b
sinks:
  rolled_up: {from: rolled_up}
  cubed: {from: cubed}
  sets: {from: sets}
  of_nothing: {from: of_nothing}
  first_of_each: {from: first_of_each}
  in_both: {from: in_both}
  left_over: {from: left_over}
---
data:
  a/: >
    SELECT i AS id, nullif(i * 7 % 13, 5) AS k, nullif(i * 37 % 21 - 6, 11) AS x, CAST(i % 5 AS INTEGER) AS n,
    ['red', '', NULL][1 + i % 3] AS s, [true, false, NULL, true][1 + i % 4] AS p, CASE WHEN i % 7 <> 3 THEN range(i
    % 4) END AS l FROM range(60) t(i)
  b/: >
    SELECT i AS bid, nullif(i * 5 % 17, 3) AS k, nullif(i % 9 - 2, 4) AS y, ['red', 'green', NULL, 'x'][1 + i % 4]
    AS t FROM range(30) t(i)
  e/: SELECT i AS k, i AS w FROM range(0) t(i)
