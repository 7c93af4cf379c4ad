# start belongs to no iteration.
name: iteration_in_start
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT $iteration AS height  # <- here
    next: SELECT height + 1 FROM bar
steps:
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["iteration"]
