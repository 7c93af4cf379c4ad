# A NULL predicate is not true, and hits are ascending whatever the order of the rules.
name: score_and_hits
inputs:
  sales: sales/
loop:
  iterations: 4
state:
  rules:
    start: |
      SELECT * FROM (VALUES (9, 'qty > 20', 5), (2, 'paid', -3), (40, 'colour = ''red''', 100), (-1, 'price IS NULL',
      0)) AS r(rule_id, predicate, weight)
    next: SELECT rule_id, predicate, weight * 2 FROM rules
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
