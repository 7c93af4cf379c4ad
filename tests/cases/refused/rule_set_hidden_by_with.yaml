# The WITH query hides the state table, and is no rule set itself.
name: rule_set_hidden_by_with
inputs:
  claims: claims/
loop:
  iterations: 1
state:
  rules:
    start: SELECT 1 AS rule_id, 'amount > 6500' AS predicate, 10 AS weight
steps:
  scored: WITH rules AS (SELECT * FROM rules WHERE weight < 5) SELECT rule_score(rules) AS score FROM claims  # <- here
sinks:
  scored: {from: scored}
---
data:
  claims/: SELECT i AS id, i % 3 AS provider, i * 1000 AS amount, i % 4 AS day FROM range(10) t(i)
mentions: ["is a WITH query"]
