# LIMIT and OFFSET. NULLs sort last, and first when descending.
name: order_by_limit
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  low: SELECT id, qty FROM v ORDER BY qty, id LIMIT 7
  high: SELECT id, qty FROM v ORDER BY qty DESC, id LIMIT 7
  skipped: SELECT id FROM v ORDER BY colour DESC NULLS LAST, price NULLS FIRST, id LIMIT 5 OFFSET 40
  more_than_all: SELECT area FROM shops ORDER BY area LIMIT 100
  zero: SELECT id FROM v ORDER BY id LIMIT 0
  then_filtered: SELECT id FROM (SELECT * FROM v ORDER BY id DESC LIMIT 30) t WHERE qty > 20
  of_groups: SELECT shop_id, sum(qty) AS total FROM v GROUP BY shop_id ORDER BY total DESC, shop_id LIMIT 3
sinks:
  low: {from: low}
  high: {from: high}
  skipped: {from: skipped}
  more_than_all: {from: more_than_all}
  zero: {from: zero}
  then_filtered: {from: then_filtered}
  of_groups: {from: of_groups}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
