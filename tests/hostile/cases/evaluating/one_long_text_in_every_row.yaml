# A join puts one text of 20 MB into every row, among 5,000 short ones.
name: one_long_text_in_every_row
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT c.claim_id, t.text FROM claims c
    JOIN (SELECT claim_id AS k, repeat('x', CASE WHEN claim_id = 1 THEN 20000000 ELSE 1 END) AS text
          FROM claims WHERE claim_id < 5000) t ON t.k = least(c.claim_id + 1, 1)
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['too little room']
