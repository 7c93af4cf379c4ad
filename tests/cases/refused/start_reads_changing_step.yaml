# start may not read a step that depends on state.
name: start_reads_changing_step
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT 0 AS height FROM counted  # <- here
    next: SELECT height + 1 FROM bar
steps:
  counted: SELECT count(*) + $iteration AS n FROM sales
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["counted"]
