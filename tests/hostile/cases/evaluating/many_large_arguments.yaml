# No argument is too large, but one row has 200 of them at once.
name: many_large_arguments
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT length(greatest(channel@arguments@)) AS x FROM claims WHERE claim_id = 7
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['its expressions hold over']
repeat:
  arguments: [", repeat(channel, 3000000) || '{n}'", 200]
