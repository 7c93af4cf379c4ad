# Each of 400 sinks is small enough for the coordinator to keep, but all of them are not.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT amount_cents / 7.0 AS a, policy_id / 3.0 AS b, claim_id / 11.0 AS c FROM claims
sinks:
@sinks@
---
outcome: finished
most_mib: 900
repeat: {sinks: ["  o{n}: {from: s}\n", 400]}
