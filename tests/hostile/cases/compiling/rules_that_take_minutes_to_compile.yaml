# Each predicate is short enough to need no dry run, and takes milliseconds to compile.
inputs: {claims: claims/}
loop: {iterations: 2}
state:
  rules:
    start: |
      SELECT value AS rule_id, value || repeat('+1', 240) || ' > region' AS predicate, 1 AS weight FROM range(30000)
steps:
  s: SELECT sum(rule_score(rules)) AS n FROM claims
sinks:
  o: {from: s}
---
outcome: running
