# Each window has 800 kB of rows. Those that have finished hold nothing, and must claim nothing.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s0: SELECT id AS k FROM claims
@chain@
  total: SELECT count(*) AS n FROM s900 WHERE k IS NULL OR k >= 0
sinks:
  o: {from: total}
---
data: {claims: SELECT i AS id FROM range(100000) t(i)}
repeat:
  chain: ["  s{next}: SELECT lag(k) OVER (ORDER BY k) AS k FROM s{n}\n", 900]
outcome: finished
expect: {sinks/o: [[1, 100000]]}
