# The key is made of columns of start.
name: unknown_carry_key
inputs:
  sales: sales/
loop:
  iterations: 5
state:
  bar:
    start: SELECT 0 AS height
    next: SELECT height + 1 FROM bar
carry:
  seen:
    key: [identity]  # <- here
    start: SELECT id, 0 AS times FROM sales
    update: SELECT id, times + 1 FROM seen
steps:
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["identity"]
