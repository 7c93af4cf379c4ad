# This type can be compiled, but no client could read a table that has it.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  fine: SELECT claim_id FROM claims
  s: SELECT arrow_cast(NULL, '@OPEN@Int64@CLOSE@') AS x
sinks: {o: {from: s}}
---
repeat: {OPEN: ["List(", 70], CLOSE: [")", 70]}
outcome: refused
mentions: [":6:", "step `s`: a type has more than 32 levels"]
