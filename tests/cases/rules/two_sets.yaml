# Two rule sets in one query, with extra columns and in another order.
name: two_sets
inputs:
  sales: sales/
loop:
  iterations: 4
state:
  rules:
    start: SELECT * FROM (VALUES (1, 'qty > 20', 5)) AS r(rule_id, predicate, weight)
    next: SELECT rule_id, predicate, weight + 1 FROM rules
  excuses:
    start: |
      SELECT * FROM (VALUES (2, 'why', 'paid', 7), (3, 'not', 'price < 0', 8)) AS r(weight, note, predicate, rule_id)
steps:
  net: SELECT id, rule_score(rules) - rule_score(excuses) AS net, rules_hit(excuses) AS excused FROM sales
sinks:
  net: {from: net}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
