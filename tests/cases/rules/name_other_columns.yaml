# Rewritten predicates name columns that no query or earlier rule did.
name: name_other_columns
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 6
  in_flight: 2
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'qty > 30', 1)) AS r(rule_id, predicate, weight)
    next: |
      SELECT 1, CASE $iteration WHEN 1 THEN 'colour = ''red''' WHEN 2 THEN 'price < 0 AND paid' WHEN 3 THEN
      'area = ''north''' ELSE 'twice > 100' END, 1 + $iteration
steps:
  wide: SELECT s.*, p.area, s.qty * 2 AS twice FROM sales s LEFT JOIN shops p ON p.shop_id = s.shop_id
  total: SELECT sum(rule_score(rules)) AS total FROM wide
sinks:
  total: {from: total}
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
