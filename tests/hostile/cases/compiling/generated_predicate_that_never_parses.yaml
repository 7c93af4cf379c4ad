# The workflow is harmless, but the predicate that it makes for version 2 is not.
inputs: {claims: claims/}
loop: {iterations: 3}
state:
  rules:
    start: SELECT 7 AS rule_id, 'day > 1' AS predicate, 1 AS weight
    next: SELECT rule_id, repeat('position(', 40) || 'day' || repeat(')', 40), weight FROM rules
steps:
  s: SELECT sum(rule_score(rules)) AS score FROM claims
sinks: {o: {from: s}}
---
outcome: paused
mentions: ["rule set `rules`: rule 7: compiling its predicate takes too much processor time"]
