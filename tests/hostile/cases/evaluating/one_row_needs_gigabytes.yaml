# Each of 100 nested groups captures the whole of a text of 20 MB.
name: one_row_needs_gigabytes
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT cardinality(regexp_match(repeat('a', 20000000 + claim_id), '@open@a*@close@')) AS x
    FROM claims WHERE claim_id = 7
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['`regexp_match` (needs over|takes too much)']
repeat: {open: ["(", 100], close: [")", 100]}
