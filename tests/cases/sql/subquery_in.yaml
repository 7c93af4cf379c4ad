# IN and NOT IN. A NULL in the subquery leaves NOT IN with no rows.
name: subquery_in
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
  found: SELECT id FROM v WHERE shop_id IN (SELECT shop_id FROM shops)
  not_in_with_null: SELECT id FROM v WHERE shop_id NOT IN (SELECT shop_id FROM shops)
  not_in: SELECT id FROM v WHERE shop_id NOT IN (SELECT shop_id FROM shops WHERE shop_id IS NOT NULL)
  not_in_nothing: SELECT id FROM v WHERE shop_id NOT IN (SELECT shop_id FROM nothing)
  not_in_changing: SELECT id FROM sales WHERE id NOT IN (SELECT qty FROM v WHERE id < 40 OR qty > 0)
sinks:
  found: {from: found}
  not_in_with_null: {from: not_in_with_null}
  not_in: {from: not_in}
  not_in_nothing: {from: not_in_nothing}
  not_in_changing: {from: not_in_changing}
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
