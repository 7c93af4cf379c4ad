# A loop runs at least once.
name: iterations_zero
inputs:
  sales: sales/
loop:
  iterations: 0  # <- here
state:
  bar:
    start: SELECT 0 AS height
    next: SELECT height + 1 FROM bar
steps:
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["iterations|at least"]
