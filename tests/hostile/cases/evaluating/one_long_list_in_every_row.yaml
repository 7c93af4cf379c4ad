# A window function gives one list of 16 MB to every row.
name: one_long_list_in_every_row
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT first_value(range(CASE WHEN claim_id = 1 THEN 2000000 ELSE 1 END)) OVER (ORDER BY claim_id) AS x
    FROM claims WHERE claim_id > 0
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['too little room']
