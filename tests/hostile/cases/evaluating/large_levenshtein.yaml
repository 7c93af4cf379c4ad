# One call would take days. Once its owner has resumed the run, only `cancel` stops it.
name: large_levenshtein
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT levenshtein(repeat('a', 5000000 + claim_id), repeat('b', 5000000)) AS x FROM claims WHERE claim_id = 7
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['halted: step `s`: `levenshtein` takes too much processor time']
resume_and_cancel: true
