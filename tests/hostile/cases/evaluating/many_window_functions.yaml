# One partition of 300,000 rows gets 900 further columns.
name: many_window_functions
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT @calls@ 1 AS one FROM claims, range(3)
sinks:
  o: {from: s}
---
repeat: {calls: ['lag(notes, {n}) OVER (ORDER BY claim_id) AS a{n}, ', 900]}
outcome: paused
mentions: ['too little room']
