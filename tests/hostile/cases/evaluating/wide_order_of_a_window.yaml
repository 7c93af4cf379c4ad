# The keys take 400 MB in all, and 10 kB in each partition.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT sum(place) AS n
    FROM (SELECT row_number() OVER (PARTITION BY claim_id ORDER BY terms || claim_id) AS place FROM claims)
sinks:
  o: {from: s}
---
make: optimizing.longer_coded_terms
outcome: finished
expect: {sinks/o: [[1, 40000]]}
