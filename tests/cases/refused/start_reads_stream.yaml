# start may not read a stream.
name: start_reads_stream
inputs:
  sales: sales/
  today: days/{iteration}/
loop:
  iterations: 5
state:
  bar:
    start: SELECT max(x) AS height FROM today  # <- here
    next: SELECT height + 1 FROM bar
steps:
  above: SELECT id, qty FROM sales CROSS JOIN bar WHERE qty > height
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
  days/{iteration}/: SELECT 1 AS batch, 1 AS x
mentions: ["today"]
