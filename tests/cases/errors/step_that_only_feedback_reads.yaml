# The last iteration evaluates no `next`, so nothing reads the error. No iteration follows the one that `until` makes
# the last.
name: step_that_only_feedback_reads
inputs: {claims: claims/}
loop: {iterations: 9, in_flight: 3, until: SELECT max(k) >= 2 FROM knob}
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + least(n, 1) FROM knob CROSS JOIN load
steps:
  load: SELECT sum(amount // (5 - $iteration)) AS n FROM claims
  beyond: SELECT 10 // (6 - $iteration) AS n
sinks: {beyond: {from: beyond}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
