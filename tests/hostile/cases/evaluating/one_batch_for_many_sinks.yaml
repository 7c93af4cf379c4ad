# All sinks get the same batch, which is in memory once.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT claim_id, notes, amount_cents / 7.0 AS a FROM claims WHERE claim_id < 2000
sinks:
@sinks@
---
outcome: finished
repeat: {sinks: ["  o{n}: {from: s}\n", 1990]}
