# Each `next` and the `update` hand on the rows of a step as they are, or compute the same as one.
name: last_iteration_has_no_feedback
loop: {iterations: 3}
state:
  budget: {start: SELECT 1 AS v, next: SELECT * FROM share}
  twin: {start: SELECT 1 AS v, next: SELECT 60 // (3 - $iteration) AS v}
carry:
  kept: {key: [id], start: "SELECT 1 AS id, 1 AS v", update: SELECT * FROM shares}
steps:
  share: SELECT 60 // (3 - $iteration) AS v FROM budget
  shares: SELECT id, 60 // (3 - $iteration) AS v FROM kept
  same: SELECT 60 // (3 - $iteration) AS v
  shown: SELECT k.v FROM kept k CROSS JOIN same
sinks: {shown: {from: shown}}
---
data: {}
