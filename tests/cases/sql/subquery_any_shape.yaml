# Correlated subqueries that no single join can stand for.
name: subquery_any_shape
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
  count_with_having: SELECT id, (SELECT count(*) + 1 FROM b WHERE b.k = a.k HAVING count(*) < 2) AS v FROM a
  inequality: SELECT id, (SELECT sum(y * a.x) FROM b WHERE b.k < a.k) AS v FROM a
  no_aggregate: SELECT id, (SELECT z FROM c WHERE c.k = a.k) AS v FROM a
  with_offset: SELECT id, (SELECT y FROM b WHERE b.k > a.k ORDER BY bid LIMIT 1 OFFSET 2) AS v FROM a
  under_or: SELECT id, (SELECT count(DISTINCT t) FROM b WHERE b.k = a.k OR b.y = a.x) AS v FROM a
  two_levels: >
    SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND EXISTS (SELECT 1 FROM c WHERE c.z = b.y AND
    c.k > a.x))
  skips_a_level: SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.y = (SELECT z FROM c WHERE c.k = a.k))
  grouped: SELECT id FROM a WHERE EXISTS (SELECT k FROM b WHERE b.y < a.x GROUP BY k HAVING count(*) > 1)
  with_union: SELECT id FROM a WHERE x IN (SELECT y FROM b WHERE b.k = a.k UNION SELECT z FROM c WHERE c.k > a.k)
  with_except: SELECT id FROM a WHERE x IN (SELECT y FROM b WHERE b.k > a.k EXCEPT SELECT z FROM c WHERE c.k < a.k)
  with_full_join: >
    SELECT id, (SELECT count(*) FROM (SELECT * FROM b WHERE y > a.x) u FULL JOIN (SELECT * FROM c WHERE z < a.x) w
    ON u.k = w.k) AS v FROM a
  with_window: >
    SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY y) AS r FROM b WHERE b.k <= a.k) u) AS v FROM a
  unreached: SELECT id, CASE WHEN k = 99 THEN (SELECT y FROM b WHERE b.k = a.k) ELSE 0 END AS v FROM a
sinks:
  count_with_having: {from: count_with_having}
  inequality: {from: inequality}
  no_aggregate: {from: no_aggregate}
  with_offset: {from: with_offset}
  under_or: {from: under_or}
  two_levels: {from: two_levels}
  skips_a_level: {from: skips_a_level}
  grouped: {from: grouped}
  with_union: {from: with_union}
  with_except: {from: with_except}
  with_full_join: {from: with_full_join}
  with_window: {from: with_window}
  unreached: {from: unreached}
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
  unreached: SELECT id, 0 AS v FROM a
