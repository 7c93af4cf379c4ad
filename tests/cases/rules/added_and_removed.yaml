# Rules come and go, until there are none and then some again.
name: added_and_removed
inputs:
  sales: sales/
loop:
  iterations: 9
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'qty > 10', 1), (2, 'paid', 2)) AS r(rule_id, predicate, weight)
    next: |
      SELECT * FROM rules WHERE rule_id > $iteration - 2 AND $iteration <> 5 UNION ALL SELECT $iteration + 2,
      'shop_id = ' || CAST($iteration AS VARCHAR), 10 * $iteration WHERE $iteration <> 5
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
