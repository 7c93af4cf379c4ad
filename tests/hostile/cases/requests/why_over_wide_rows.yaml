# In each version one key has 24 rows of 1.5 MB, which take next to nothing in a file.
inputs: {claims: claims/}
loop: {iterations: 40}
steps:
  s: SELECT 1 AS case_id, claim_id, repeat('x', 1500000) AS document FROM claims WHERE claim_id < 24
sinks:
  o: {from: s}
---
outcome: finished
most_mib: 1024
requests:
  - {path: "/v1/runs/bad/sinks/o/why?key=case_id=1", status: 200, mentions: '"next":2'}
