# A table of 2 MB has 5,000 columns. One batch of claims that are joined to it would take 2.6 GB.
name: join_with_thousands_of_numbers
inputs: {claims: claims/, features: features/}
loop: {iterations: 1}
steps:
  s: SELECT c.claim_id, f.* FROM claims c JOIN features f ON c.region = f.region
sinks:
  o: {from: s}
---
make: parquet.thousands_of_features
outcome: paused
mentions: ['too little room']
most_mib: 900
