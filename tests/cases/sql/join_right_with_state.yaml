# A state table is on every worker, yet its unmatched rows come out of a right join at most once.
name: join_right_with_state
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 3
state:
  limits:
    start: SELECT shop_id, quota AS cap FROM shops
    next: SELECT shop_id + 1, cap + 10 FROM limits
steps:
  state_right: |
    SELECT s.id, l.shop_id, l.cap FROM sales s RIGHT JOIN limits l ON l.shop_id = s.shop_id AND s.qty > l.cap
  state_left: SELECT s.id, l.shop_id, l.cap FROM limits l RIGHT JOIN sales s ON l.shop_id = s.shop_id
  state_both: SELECT a.shop_id, b.cap FROM limits a RIGHT JOIN limits b ON a.shop_id = b.shop_id + 1
sinks:
  state_right: {from: state_right}
  state_left: {from: state_left}
  state_both: {from: state_both}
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
