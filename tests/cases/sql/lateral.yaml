# A FROM item that reads the one before it.
name: lateral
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
  rules:
    start: SELECT * FROM (VALUES (1, 'x > 3', 10), (7, 'id % 2 = 0', 1)) r(rule_id, predicate, weight)
steps:
  first_match: SELECT id, u.y FROM a, LATERAL (SELECT y FROM b WHERE b.k = a.k ORDER BY bid LIMIT 1) u
  counted: SELECT id, u.n FROM a LEFT JOIN LATERAL (SELECT count(*) AS n FROM b WHERE b.y < a.x) u ON true
  items: SELECT id, u.i FROM a, unnest(a.l) AS u(i) WHERE i > 0
  items_or_null: SELECT id, u.i FROM a LEFT JOIN unnest(a.l) AS u(i) ON true
  twice: SELECT id, i, j FROM a CROSS JOIN unnest(l) AS u(i) CROSS JOIN unnest([i, 7]) AS w(j) JOIN c ON c.k = j
  bare_alias: SELECT id, i FROM a CROSS JOIN unnest(l) AS i
  series: SELECT id, g.i FROM a CROSS JOIN generate_series(1, n) AS g(i)
  hits: SELECT id, u.r FROM a CROSS JOIN unnest(rules_hit(rules)) AS u(r)
sinks:
  first_match: {from: first_match}
  counted: {from: counted}
  items: {from: items}
  items_or_null: {from: items_or_null}
  twice: {from: twice}
  bare_alias: {from: bare_alias}
  series: {from: series}
  hits: {from: hits}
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
  bare_alias: SELECT id, unnest(l) AS i FROM a
  hits: SELECT id, unnest(rules_hit(rules)) AS r FROM a
