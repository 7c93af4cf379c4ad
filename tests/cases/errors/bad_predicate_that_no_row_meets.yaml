# The predicate is bad from version 2 on, but only the last iteration applies it to a row.
name: bad_predicate_that_no_row_meets
inputs: {claims: claims/}
loop: {iterations: 4}
state:
  rules:
    start: SELECT 1 AS rule_id, 'amount > 5' AS predicate, 1 AS weight
    next: SELECT rule_id, 'missing > 5', weight FROM rules
steps:
  scored: SELECT id, rule_score(rules) AS score FROM claims WHERE $last
sinks: {scored: {from: scored}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 4
mentions: [rule 1]
