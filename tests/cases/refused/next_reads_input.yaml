# next reads only state tables and steps.
name: next_reads_input
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT 0 AS height
    next: SELECT max(qty) FROM sales  # <- here
steps:
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["sales"]
