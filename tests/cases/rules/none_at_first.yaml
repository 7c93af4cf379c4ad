# With no rules the score is 0 and the list is empty.
name: none_at_first
inputs:
  sales: sales/
  nothing: nothing/
loop:
  iterations: 2
state:
  rules:
    start: SELECT id AS rule_id, label AS predicate, id AS weight FROM nothing
    next: SELECT $iteration, 'qty < 0', 3
steps:
  scored: SELECT id, rule_score(rules) AS score, rules_hit(rules) AS hits FROM sales
sinks:
  scored: {from: scored}
---
data:
  nothing/: SELECT i AS id, i AS shop_id, 'x' AS label, i * 1e0 AS price FROM range(0) t(i)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
