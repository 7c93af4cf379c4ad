# current_date could differ between two runs.
name: current_date
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT extract(day FROM current_date) AS height  # <- here
    next: SELECT height + 1 FROM bar
steps:
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["current_date"]
