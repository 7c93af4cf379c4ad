# From version 13 the rule names a column that no plan can foresee. The next plan keeps every column, and so it meets
# the price of claim 24, which nothing reads.
name: column_that_a_new_plan_reads
inputs: {claims: claims/}
loop: {iterations: 20, in_flight: 3}
state:
  rules:
    start: SELECT 1 AS rule_id, 'amount > 5' AS predicate, 1 AS weight
    next: |
      SELECT rule_id, CASE WHEN $iteration = 10 THEN 'ite' || chr(99 + $iteration) || 's > 0' ELSE predicate END, weight
      FROM rules
steps:
  priced: SELECT id, amount, items, amount // items AS price FROM claims
  total: SELECT sum(rule_score(rules)) AS score FROM priced
sinks: {total: {from: total}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
