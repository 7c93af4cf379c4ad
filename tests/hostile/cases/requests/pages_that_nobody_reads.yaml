# The first page of its results takes 9 MB.
inputs: {claims: claims/}
loop: {iterations: 8}
steps:
  picked: SELECT claim_id, notes FROM claims WHERE (claim_id + $iteration) % 10 = 0
sinks: {picked: {from: picked}}
---
outcome: finished
most_mib: 768
floods:
  - {path: "/v1/runs/bad/page?from=1&sinks=true", count: 200}
