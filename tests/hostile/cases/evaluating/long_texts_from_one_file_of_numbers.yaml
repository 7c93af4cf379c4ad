# The texts take 400 MB in all, and can be spilled. From 40 files the same rows finish.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT repeat('x', 10000) || claim_id AS text FROM claims
sinks:
  o: {from: s}
---
make: optimizing.longer_coded_terms
outcome: finished
