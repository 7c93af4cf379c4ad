# The same through an operator, for so few rows that the run finishes, a few rows at a time.
name: regex_operator_per_row
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(*) AS x FROM claims WHERE claim_id < 40 AND notes ~ ('\w{100}' || claim_id)
sinks:
  o: {from: s}
---
outcome: finished
expect:
  sinks/o: [[1, 0]]
