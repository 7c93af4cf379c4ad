# With a dictionary a batch has all its rows, however long their texts are, and so do the keys that are made of them.
name: wide_keys_from_a_dictionary
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT count(DISTINCT terms || claim_id) AS n FROM claims
  joined: SELECT count(*) AS n FROM claims JOIN (VALUES (repeat('a', 2500) || '2')) AS wanted (key) ON terms || claim_id = key
sinks:
  o: {from: s}
  joined: {from: joined}
---
make: optimizing.coded_terms
outcome: finished
falls_back: false
expect:
  sinks/o: [[1, 40000]]
  sinks/joined: [[1, 1]]
