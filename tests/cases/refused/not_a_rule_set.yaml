# rule_score needs a state table with rule_id, predicate and weight.
name: not_a_rule_set
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT 0 AS height
    next: SELECT height + 1 FROM bar
steps:
  above: SELECT id, rule_score(bar) AS score FROM sales  # <- here
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["rule_id|predicate"]
