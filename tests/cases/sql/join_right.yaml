# A right join with NULL, repeated and unmatched keys, with the changing side on the left, on the right and on both.
name: join_right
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
  changing_left: SELECT v.id, v.qty, s.shop_id, s.area FROM v RIGHT JOIN shops s ON s.shop_id = v.shop_id
  changing_right: SELECT v.id, v.qty, s.shop_id, s.area FROM shops s RIGHT JOIN v ON s.shop_id = v.shop_id
  changing_both: SELECT a.id, b.id AS other FROM v a RIGHT JOIN v b ON a.qty = b.id
  fixed: SELECT a.id, s.area FROM sales a RIGHT JOIN shops s ON s.shop_id = a.shop_id
sinks:
  changing_left: {from: changing_left}
  changing_right: {from: changing_right}
  changing_both: {from: changing_both}
  fixed: {from: fixed}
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
