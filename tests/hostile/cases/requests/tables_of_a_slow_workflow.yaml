# The workflow takes seconds to compile. Its tables and its plan are asked for many times, by clients that hang up.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s0: SELECT claim_id AS k FROM claims WHERE claim_id < 10
@chain@
  s: SELECT sum(k) AS n FROM s3
sinks:
  o: {from: s}
---
outcome: finished
repeat:
  chain: ["  s{next}: SELECT k@terms@ AS k FROM s{n}\n", 3]
  terms: ["-1", 990]
floods:
  - {path: /v1/runs/bad/tables, count: 100, hangs_up: true}
  - {path: /v1/runs/bad/explain, count: 100, hangs_up: true}
requests:
  - {path: /v1/runs/bad/tables, status: 200, mentions: '"name":"o"'}
