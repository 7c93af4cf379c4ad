# In version 6, a predicate does not parse.
name: predicate_syntax
inputs:
  sales: sales/
loop:
  iterations: 12
  in_flight: 3
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'qty > 0', 1)) AS r(rule_id, predicate, weight)
    next: SELECT 1, CASE WHEN $iteration = 3 THEN 'qty >' ELSE 'paid' END, 2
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
fails_at: 6
mentions: ["scored|rules", "qty >|pars|syntax|expected"]
