# One claim in 150 is scored. A proof has several bits for each rule and each claim, also those that the cutoff drops.
name: proof_of_many_rules
inputs: {claims: claims/}
loop: {iterations: 12, until: SELECT cutoff >= 99353 FROM control}
state:
  control:
    start: SELECT 99350 AS cutoff
    next: SELECT cutoff + CASE WHEN claims > 0 THEN 1 ELSE 0 END FROM control, totals
  rules:
    start: SELECT value AS rule_id, 'amount > ' || (2 * value) AS predicate, 1 AS weight FROM range(40000)
steps:
  large: SELECT amount FROM claims, control WHERE amount > cutoff
  totals: SELECT count(*) AS claims, sum(rule_score(rules)) AS score FROM large
sinks:
  totals: {from: totals}
---
make: optimizing.amounts
outcome: finished
falls_back: false
most_mib: 560
expect:
  sinks/totals: [[1, 3894, 155760000], [2, 3888, 155520000], [3, 3882, 155280000], [4, 3876, 155040000]]
