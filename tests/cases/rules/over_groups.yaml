# Predicates over the rows of an aggregate.
name: over_groups
inputs:
  sales: sales/
loop:
  iterations: 4
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
  rules:
    start: SELECT * FROM (VALUES (1, 'n > 23', 1), (2, 'total > 20 * n', 2)) AS r(rule_id, predicate, weight)
steps:
  per_shop: SELECT shop_id, count(*) AS n, sum(qty + k) AS total FROM sales CROSS JOIN knob GROUP BY shop_id
  scored: SELECT shop_id, rule_score(rules) AS score FROM per_shop
sinks:
  scored: {from: scored}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
