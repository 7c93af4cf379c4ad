# Keys of several columns, of mixed types, computed, and named by USING.
name: join_several_keys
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
  mixed: |
    SELECT a.id, b.id AS other FROM v a JOIN sales b ON a.shop_id = b.shop_id AND a.colour = b.colour AND a.paid =
    b.paid
  computed: SELECT v.id, s.area FROM v JOIN shops s ON s.shop_id + 1 = v.qty % 5
  by_using: SELECT id, shop_id, area FROM v JOIN shops USING (shop_id)
  float_key: SELECT a.id, b.id AS other FROM v a JOIN sales b ON a.qty = b.price
  either_key: SELECT v.id, s.area FROM v JOIN shops s ON s.shop_id = v.shop_id OR s.quota = v.qty
sinks:
  mixed: {from: mixed}
  computed: {from: computed}
  by_using: {from: by_using}
  float_key: {from: float_key}
  either_key: {from: either_key}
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
