# Each row compiles a regular expression of megabytes, and the library keeps them all.
name: regex_per_row
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(*) AS x FROM claims WHERE regexp_like(notes, '\w{100}' || claim_id)
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['`regexp_like` takes too much processor time']
