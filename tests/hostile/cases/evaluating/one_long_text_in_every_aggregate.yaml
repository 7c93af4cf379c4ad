# Each of 300 aggregates would keep its own copy of a text of 20 MB.
name: one_long_text_in_every_aggregate
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT @calls@ 1 AS one
    FROM claims, (SELECT repeat('x', 20000000 + claim_id) AS t FROM claims WHERE claim_id = 1) WHERE claim_id < 4
sinks:
  o: {from: s}
---
repeat: {calls: ['max(t) FILTER (WHERE claim_id <> {n}) AS a{n}, ', 300]}
outcome: paused
mentions: ['too little room']
