# The step is computed once, before the loop, but only the last iteration needs it.
name: fixed_step_behind_a_gate
inputs: {claims: claims/}
loop: {iterations: 4, in_flight: 2}
steps:
  total: SELECT sum(amount // items) AS price FROM claims
  report: SELECT * FROM total WHERE $last
  sizes: SELECT count(*) AS n FROM claims
sinks: {report: {from: report}, sizes: {from: sizes}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 4
mentions: [total, zero]
