# One batch takes minutes, in 50,000 steps that are each cheap enough to stay in the worker.
name: slow_rule_set
inputs: {claims: claims/}
loop: {iterations: 1}
state:
  rules:
    start: SELECT value AS rule_id, 'notes LIKE ''%a_b%' || value || '''' AS predicate, 1 AS weight FROM range(50000)
steps:
  s: |
    SELECT max(rule_score(rules)) AS score FROM claims
sinks:
  o: {from: s}
---
outcome: running
