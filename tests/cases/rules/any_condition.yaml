# Predicates may use any scalar SQL.
name: any_condition
inputs:
  sales: sales/
loop:
  iterations: 2
state:
  rules:
    start: |
      SELECT * FROM (VALUES (1, 'qty BETWEEN 0 AND 9 OR NOT paid', 1), (2, 'colour LIKE ''gr%''', 2), (3,
      'abs(price - qty) < 10.5', 4), (4, 'shop_id IN (1, 2, NULL)', 8), (5,
      'CASE WHEN paid THEN qty ELSE shop_id END % 2 = 1', 16), (6, 'true', 32), (7, 'length(upper(colour)) > 3', 64),
      (8, 'coalesce(qty, 99) > 5000000000', 128), (9, '20 >= qty', 256), (10, 'qty <> shop_id AND NOT (qty < 2.5)',
      512)) AS r(rule_id, predicate, weight)
steps:
  scored: SELECT id, rule_score(rules) AS score, rules_hit(rules) AS hits FROM sales
sinks:
  scored: {from: scored}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
