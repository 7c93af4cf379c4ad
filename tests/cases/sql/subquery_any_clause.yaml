# Subqueries in each clause, and the NULLs of IN, ANY and ALL.
name: subquery_any_clause
inputs:
  a: a/
  b: b/
  c: c/
  e: e/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 1 AS v
    next: SELECT v + 2 FROM knob
steps:
  in_as_value: SELECT id, x IN (SELECT y FROM b WHERE b.k = a.k) AS v FROM a
  not_in: SELECT id FROM a WHERE x NOT IN (SELECT y FROM b WHERE b.k >= a.k)
  any_all: >
    SELECT id, x > ANY (SELECT y FROM b) AS v, x <= ALL (SELECT y FROM b WHERE y > 0) AS w, x <> ALL (SELECT z FROM
    c) AS u, x = ALL (SELECT y FROM b WHERE b.k = a.k) AS r, x > ALL (SELECT w FROM e) AS o FROM a
  pairs: SELECT id FROM a WHERE (k, x) NOT IN (SELECT k, y FROM b WHERE k IS NOT NULL)
  in_having: >
    SELECT k, count(*) AS n FROM a GROUP BY k HAVING count(*) > (SELECT count(*) + 2 FROM b WHERE b.k = a.k)
  in_order_by: SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), id LIMIT 7
  in_full_join: SELECT id, bid FROM a FULL JOIN b ON a.k = b.k AND a.x IN (SELECT z FROM c)
  in_left_join: >
    SELECT id, bid FROM a LEFT JOIN b ON a.k = b.k AND EXISTS (SELECT 1 FROM c WHERE c.z = b.y AND c.k > a.x)
  in_limit: SELECT id FROM a ORDER BY id LIMIT (SELECT v FROM knob) OFFSET $iteration
  guarded: SELECT id, CASE WHEN x <> 0 THEN 12 // x IN (SELECT y FROM b) END AS u FROM a
  guarded_by_or: SELECT id FROM a WHERE x = 0 OR 12 // x IN (SELECT y FROM b)
sinks:
  in_as_value: {from: in_as_value}
  not_in: {from: not_in}
  any_all: {from: any_all}
  pairs: {from: pairs}
  in_having: {from: in_having}
  in_order_by: {from: in_order_by}
  in_full_join: {from: in_full_join}
  in_left_join: {from: in_left_join}
  in_limit: {from: in_limit}
  guarded: {from: guarded}
  guarded_by_or: {from: guarded_by_or}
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
  e/: SELECT i AS k, i AS w FROM range(0) t(i)
oracle_steps:
  pairs: >
    SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k IS NOT NULL AND (b.k = a.k AND b.y = a.x) IS NOT
    FALSE)
  in_full_join: SELECT id, bid FROM (SELECT *, x IN (SELECT z FROM c) AS o FROM a) a FULL JOIN b ON a.k = b.k AND o
  in_left_join: >
    SELECT a.id, bid FROM a LEFT JOIN (SELECT id, bid FROM a JOIN b ON a.k = b.k WHERE EXISTS (SELECT 1 FROM c WHERE
    c.z = b.y AND c.k > a.x)) u ON u.id = a.id
  guarded: SELECT id, CASE WHEN x <> 0 THEN 12 / nullif(x, 0) IN (SELECT y FROM b) END AS u FROM a
  guarded_by_or: SELECT id FROM a WHERE x = 0 OR 12 / nullif(x, 0) IN (SELECT y FROM b)
