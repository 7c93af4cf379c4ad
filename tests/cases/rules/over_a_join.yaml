# Predicates name columns of both sides of a join, with and without their table.
name: over_a_join
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 4
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
  rules:
    start: |
      SELECT * FROM (VALUES (1, 'qty > quota', 1), (2, 's.shop_id = 4', 2), (3, 'p.area IS NULL', 4), (4, 'qty > k',
      8)) AS r(rule_id, predicate, weight)
steps:
  scored: |
    SELECT s.id, rule_score(rules) AS score FROM sales s LEFT JOIN shops p ON p.shop_id = s.shop_id CROSS JOIN knob
sinks:
  scored: {from: scored}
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
