# A damaged fixed input.
name: input_not_parquet
inputs:
  sales: sales/  # <- here
loop:
  iterations: 5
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
  sales/part-001.parquet:
    text: |
      not Parquet at all
mentions: ["part-001"]
