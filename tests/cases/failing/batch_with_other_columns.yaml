# Batch 3 lacks a column.
name: batch_with_other_columns
inputs:
  arrivals: in/{iteration}/
loop:
  iterations: 12
  in_flight: 3
steps:
  out: SELECT sum(cents) AS total FROM arrivals
sinks:
  out: {from: out}
---
data:
  in/{iteration}/: SELECT 1 + i % 2 AS batch, i AS id, i AS cents FROM range(9) t(i)
  in/3/: SELECT 1 AS id, 2 AS dollars
fails_at: 3
mentions: ["arrivals|in/3", "column"]
