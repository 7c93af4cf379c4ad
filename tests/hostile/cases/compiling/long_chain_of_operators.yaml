# One stage has thousands of operators, and whatever walks its tree recurses once for each.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s0: SELECT claim_id AS k FROM claims WHERE claim_id < 1000
@chain@
  total: SELECT count(k) AS k FROM s1500
sinks:
  o: {from: total}
---
outcome: finished
expect: {sinks/o: [[1, 1000]]}
repeat:
  chain: ["  s{next}: SELECT DISTINCT k + 1 AS k FROM (SELECT DISTINCT k + 1 AS k FROM s{n})\n", 1500]
