# Cut into splits of the usual size, the inputs would have 80 million.
inputs:
@inputs@
loop: {iterations: 1}
steps:
  s: SELECT sum(n) AS n FROM (@counts@ SELECT 0)
sinks:
  o: {from: s}
---
root: synthetic:claims=1000000000000
outcome: running
repeat:
  inputs: ["  i{n}: claims/\n", 100]
  counts: ["SELECT sum(amount_cents % ({n} + 2)) AS n FROM i{n} UNION ALL ", 100]
