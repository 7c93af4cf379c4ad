# The price of claim 24 is needed only from version 8, in which a rule names it.
name: rule_comes_to_name_an_error
inputs: {claims: claims/}
loop: {iterations: 12, in_flight: 3}
state:
  rules:
    start: SELECT 1 AS rule_id, 'amount > 5' AS predicate, 1 AS weight
    next: |
      SELECT rule_id, CASE $iteration WHEN 2 THEN 'price > 9 AND items > 0' WHEN 5 THEN 'price > 9' ELSE predicate END, weight
      FROM rules
steps:
  priced: SELECT id, amount, items, amount // items AS price FROM claims
  total: SELECT sum(rule_score(rules)) AS score FROM priced
sinks: {total: {from: total}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 8
mentions: [priced, zero]
