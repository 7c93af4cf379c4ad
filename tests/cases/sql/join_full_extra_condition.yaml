# The extra condition of a full join decides what matches, not what is kept.
name: join_full_extra_condition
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
  both_sides: SELECT v.id, s.area, s.quota FROM v FULL JOIN shops s ON s.shop_id = v.shop_id AND v.qty > s.quota
  left_side: SELECT v.id, s.area, s.quota FROM v FULL JOIN shops s ON s.shop_id = v.shop_id AND v.paid
  right_side: SELECT v.id, s.area, s.quota FROM v FULL JOIN shops s ON s.shop_id = v.shop_id AND s.area = 'north'
  no_equality: SELECT v.id, s.area, s.quota FROM v FULL JOIN shops s ON v.qty BETWEEN s.quota * 2 AND s.quota * 2 + 1
sinks:
  both_sides: {from: both_sides}
  left_side: {from: left_side}
  right_side: {from: right_side}
  no_equality: {from: no_equality}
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
