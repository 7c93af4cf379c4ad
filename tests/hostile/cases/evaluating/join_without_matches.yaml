# Each batch meets 100,000 rows, one at a time, and no pair comes out.
name: join_without_matches
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(*) AS n FROM claims a JOIN claims b ON a.notes || b.notes = 'q'
sinks:
  o: {from: s}
---
outcome: running
