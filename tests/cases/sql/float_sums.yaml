# Sums that a plain left-to-right addition gets wrong.
name: float_sums
inputs:
  terms: terms/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  out: SELECT g, sum(x * (1 + k)) AS total, avg(x * (1 + k)) AS mean FROM terms CROSS JOIN knob GROUP BY g
sinks:
  out: {from: out}
---
data:
  terms/: |
    SELECT 1 AS g, CASE i WHEN 0 THEN 1e16 WHEN 1023 THEN -1e16 ELSE 1e0 END AS x FROM range(1024) t(i)
    UNION ALL SELECT 2, 0.1e0 FROM range(10)
expect:
  sinks/out:
    - [1, 1, 1022.0, 0.998046875]
    - [1, 2, 1.0, 0.1]
    - [2, 1, 8176.0, 7.984375]
    - [2, 2, 8.0, 0.8]
