# The first batch has columns but no rows, and some later ones have only _SUCCESS.
name: stream_with_empty_batches
inputs:
  arrivals: in/{iteration}/
loop:
  iterations: 8
  in_flight: 2
state:
  seen:
    start: SELECT 0 AS n
    next: SELECT s.n + c.n FROM seen s CROSS JOIN counted c
steps:
  counted: SELECT count(*) AS n, sum(x) AS total FROM arrivals
  rows_out: SELECT x FROM arrivals
sinks:
  counted: {from: counted}
  rows_out: {from: rows_out}
---
data:
  in/{iteration}/: SELECT [2, 5, 6][1 + i % 3] AS batch, i AS x FROM range(20) t(i)
