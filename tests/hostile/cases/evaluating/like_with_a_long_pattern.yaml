# A pattern with thousands of wildcards, over a text of megabytes.
name: like_with_a_long_pattern
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(*) AS x FROM claims
    WHERE claim_id = 7 AND repeat('ab', 8000000 + claim_id) LIKE '%a' || repeat('_%a_', 3000) || 'c%'
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['a pattern takes too much processor time']
