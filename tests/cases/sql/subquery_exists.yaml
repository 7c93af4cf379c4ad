# EXISTS and NOT EXISTS, correlated by more than equality, and under OR.
name: subquery_exists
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
  some: SELECT id FROM v WHERE EXISTS (SELECT 1 FROM shops s WHERE s.shop_id = v.shop_id AND s.quota < v.qty)
  none: SELECT id FROM v WHERE NOT EXISTS (SELECT 1 FROM shops s WHERE s.shop_id = v.shop_id AND s.quota < v.qty)
  under_or: SELECT id FROM v WHERE paid OR EXISTS (SELECT 1 FROM shops s WHERE s.quota = v.qty)
  in_under_or: SELECT id FROM v WHERE id < 5 OR qty IN (SELECT quota FROM shops)
  uncorrelated: SELECT area FROM shops WHERE EXISTS (SELECT 1 FROM v WHERE qty > 72)
sinks:
  some: {from: some}
  none: {from: none}
  under_or: {from: under_or}
  in_under_or: {from: in_under_or}
  uncorrelated: {from: uncorrelated}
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
