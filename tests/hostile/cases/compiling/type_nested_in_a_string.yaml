# Arrow's parser of types recurses once for each level.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  fine: SELECT claim_id FROM claims
  s: SELECT arrow_cast(NULL, '@OPEN@Int64@CLOSE@') AS x
sinks: {o: {from: s}}
---
repeat: {OPEN: ["List(", 150000], CLOSE: [")", 150000]}
outcome: refused
mentions: [":6:", "step `s`"]
