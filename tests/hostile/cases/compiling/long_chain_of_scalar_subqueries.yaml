# The plan that the run gets is not among those of its dry run, and it once took minutes to compile its operators.
inputs: {claims: claims/}
loop: {iterations: 1}
state:
  z: {start: SELECT 1 AS v, next: SELECT v + 1 FROM z}
steps:
  s0: SELECT claim_id AS k FROM claims WHERE claim_id < 100
@chain@
  total: SELECT count(*) AS n FROM s1800
sinks:
  o: {from: total}
---
outcome: finished
expect: {sinks/o: [[1, 98]]}
repeat:
  chain: ["  s{next}: SELECT k FROM s{n} WHERE k > (SELECT v FROM z)\n", 1800]
