# The hits of one batch take 20 MB as bits, and over a gigabyte as lists.
name: every_row_hits_every_rule
inputs: {claims: claims/}
loop: {iterations: 1}
state:
  rules:
    start: SELECT value AS rule_id, 'claim_id > -' || value AS predicate, 1 AS weight FROM range(20000)
steps:
  s: |
    SELECT claim_id, rules_hit(rules) AS reasons FROM claims
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['too little room']
