# Each of 90 aggregates without a key keeps a text of 30 MB.
name: many_long_scalar_subqueries
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT @subqueries@ 1 AS one
sinks:
  o: {from: s}
---
repeat: {subqueries: ["(SELECT max(repeat('x', 30000000 + claim_id + {n})) FROM claims WHERE claim_id = 1) AS a{n}, ", 90]}
outcome: paused
mentions: ['too little room']
