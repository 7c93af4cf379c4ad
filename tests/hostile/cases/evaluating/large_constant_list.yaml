# The library repeats a constant list of 20 MB for each row.
name: large_constant_list
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(*) AS n FROM claims WHERE claim_id < 200 AND array_has(range(2500000), claim_id * 1000000000)
sinks:
  o: {from: s}
---
outcome: finished
expect:
  sinks/o: [[1, 1]]
