# The type alone says that each row takes 1 MB, even a NULL.
name: huge_fixed_size
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT claim_id, arrow_cast(NULL, 'FixedSizeBinary(1000000)') AS x FROM claims
sinks:
  o: {from: s}
---
outcome: refused
mentions: [may fix a size]
