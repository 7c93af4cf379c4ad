# Every constant in the workflow tests the text in a fixed way, but from iteration 3 on a rule tests it in another.
name: test_of_text_changes
inputs:
  sales: sales/
loop:
  iterations: 4
state:
  rules:
    start: SELECT 1 AS rule_id, 'notes LIKE ''%police%''' AS predicate, 1 AS weight
    next: |
      SELECT rule_id, CASE WHEN $iteration = 2 THEN 'no' || 'tes LIKE ''%seen%''' ELSE predicate END AS predicate, weight
      FROM rules
steps:
  scored: SELECT id, rule_score(rules) AS score FROM sales
sinks:
  scored: {from: scored}
---
data:
  sales/: SELECT i AS id, ['The police came', '', 'nothing was seen', NULL][1 + i % 4] AS notes FROM range(40) t(i)
