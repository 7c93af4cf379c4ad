# In the ORDER BY of a set operation, a rule names that operation's columns, also those that are computed.
name: sorting_a_union
inputs:
  claims: claims/
loop:
  iterations: 1
state:
  rules:
    start: SELECT 1 AS rule_id, 'cents > 250' AS predicate, 2 AS weight
steps:
  top: |
    SELECT id, amount * 100 AS cents FROM claims UNION ALL SELECT -id, 0 FROM claims
    ORDER BY rule_score(rules) DESC, id LIMIT 2
sinks:
  top: {from: top}
---
data:
  claims/: SELECT i AS id, i AS amount FROM range(6) t(i)
oracle_steps:
  top: SELECT id, amount * 100 AS cents FROM claims WHERE id IN (3, 4)
