# More rules than fit a word of bits, made from the data.
name: three_hundred
inputs:
  sales: sales/
loop:
  iterations: 3
state:
  rules:
    start: |
      SELECT id AS rule_id, 'qty = ' || CAST(id % 70 AS VARCHAR) || ' OR id = ' || CAST(id AS VARCHAR) AS predicate,
      id AS weight FROM sales
    next: SELECT rule_id, predicate, weight + 1 FROM rules WHERE rule_id % 7 <> $iteration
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
