# A step is a SELECT.
name: not_a_select
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT 0 AS height
    next: SELECT height + 1 FROM bar
steps:
  above: DELETE FROM sales  # <- here
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["select|not supported"]
