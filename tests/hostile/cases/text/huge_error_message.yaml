# The cast's error quotes a value of several megabytes.
name: huge_error_message
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT CAST(repeat(notes, 20000) AS INT) AS x FROM claims WHERE claim_id < 5
sinks: {o: {from: s}}
---
outcome: failed
mentions: ['step `s`', 'Cannot cast', 'to value of Int32']
