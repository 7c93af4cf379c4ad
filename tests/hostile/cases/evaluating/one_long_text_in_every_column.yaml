# One row has the same text of 20 MB in 900 columns.
name: one_long_text_in_every_column
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT @columns@ 1 AS one FROM (SELECT repeat('x', 20000000 + claim_id) AS t FROM claims WHERE claim_id = 1)
sinks:
  o: {from: s}
---
repeat: {columns: ['t AS a{n}, ', 900]}
outcome: paused
mentions: ['too little room']
