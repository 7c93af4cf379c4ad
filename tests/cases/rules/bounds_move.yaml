# next rewrites the text of the predicates.
name: bounds_move
inputs:
  sales: sales/
loop:
  iterations: 9
  in_flight: 3
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'qty > 0', 1), (2, 'qty > 60', 10)) AS r(rule_id, predicate, weight)
    next: SELECT rule_id, 'qty > ' || CAST(rule_id * 20 - $iteration * 9 AS VARCHAR), weight FROM rules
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
