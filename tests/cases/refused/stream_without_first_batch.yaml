# The first batch of a stream must be there.
name: stream_without_first_batch
inputs:
  sales: sales/
  today: days/{iteration}/  # <- here
loop:
  iterations: 5
state:
  bar:
    start: SELECT 0 AS height
    next: SELECT height + 1 FROM bar
steps:
  above: SELECT id FROM today
sinks:
  queue: {from: above, order_by: [id]}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty, 'red' AS colour FROM range(9) t(i)
mentions: ["days/1"]
