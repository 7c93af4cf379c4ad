# Scalar subqueries over partitioned tables and state. One with no row is NULL.
name: subquery_scalar
inputs:
  sales: sales/
  shops: shops/
  nothing: nothing/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  filtered: SELECT id FROM v WHERE qty > (SELECT avg(qty) + 30 FROM v)
  selected: |
    SELECT id, qty - (SELECT k FROM knob) AS a, (SELECT max(quota) FROM shops) AS b, (SELECT price FROM nothing) AS c
    FROM v WHERE id < 20
  alone: SELECT (SELECT count(*) FROM v WHERE qty > 40) AS n
sinks:
  filtered: {from: filtered}
  selected: {from: selected}
  alone: {from: alone}
---
data:
  nothing/: SELECT i AS id, i AS shop_id, 'x' AS label, i * 1e0 AS price FROM range(0) t(i)
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
