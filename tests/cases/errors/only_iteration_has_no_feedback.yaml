# The step never changes, so it is computed ahead of the loop.
name: only_iteration_has_no_feedback
inputs: {t: t/}
loop: {iterations: 1}
state:
  budget: {start: SELECT 1 AS v, next: SELECT * FROM share}
steps:
  share: SELECT 60 // id AS v FROM t
---
data:
  t/: SELECT i AS id FROM range(3) t(i)
