# The SQL parser backtracks at every level, for ever.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  fine: SELECT claim_id FROM claims
  s: SELECT @OPEN@day@CLOSE@ AS x FROM claims
sinks: {o: {from: s}}
---
repeat: {OPEN: ["position(", 40], CLOSE: [")", 40]}
outcome: refused
mentions: [":6:", "step `s`: checking it takes too much processor time", nested deeply]
