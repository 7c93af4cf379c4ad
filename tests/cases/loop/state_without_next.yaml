# A table with no next stays as it started.
name: state_without_next
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 4
  in_flight: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
  caps:
    start: SELECT shop_id, quota FROM shops
steps:
  out: SELECT s.id FROM sales s JOIN caps c ON c.shop_id = s.shop_id CROSS JOIN knob WHERE s.qty > c.quota + k
sinks:
  out: {from: out}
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
