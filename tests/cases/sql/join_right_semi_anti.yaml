# The right-handed semi and anti joins.
name: join_right_semi_anti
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
  semi_rows: SELECT s.area FROM v RIGHT SEMI JOIN shops s ON s.shop_id = v.shop_id AND v.qty > s.quota + 30
  anti_rows: SELECT v.id FROM shops s RIGHT ANTI JOIN v ON s.shop_id = v.shop_id
sinks:
  semi_rows: {from: semi_rows}
  anti_rows: {from: anti_rows}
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
oracle_steps:
  semi_rows: SELECT s.area FROM shops s SEMI JOIN v ON s.shop_id = v.shop_id AND v.qty > s.quota + 30
  anti_rows: SELECT v.id FROM v ANTI JOIN shops s ON s.shop_id = v.shop_id
