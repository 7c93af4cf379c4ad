# In version 4, two rules have one id.
name: rule_id_repeated
inputs:
  sales: sales/
loop:
  iterations: 12
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'qty > 0', 1), (2, 'paid', 1)) AS r(rule_id, predicate, weight)
    next: SELECT CASE WHEN $iteration = 3 THEN 1 ELSE rule_id END, predicate, weight FROM rules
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
fails_at: 4
mentions: ["scored|rules", "id"]
