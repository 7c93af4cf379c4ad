# Each of 100,000 groups would keep its own copy of one text of 200 kB.
name: max_of_a_shared_text
inputs: {claims: claims/}
loop: {iterations: 1}
state:
  control: {start: "SELECT repeat('x', 200000) AS memo", next: SELECT memo FROM control}
steps:
  memos: SELECT claim_id, max(memo) AS memo FROM claims, control GROUP BY claim_id
  s: SELECT count(*) AS n, max(length(memo)) AS longest FROM memos
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['too little room']
most_mib: 900
