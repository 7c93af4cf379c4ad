# The subquery has several rows, which matters only once a row takes its branch.
name: scalar_subquery_that_no_row_needs
inputs: {claims: claims/}
loop: {iterations: 4}
steps:
  picked: SELECT id, CASE WHEN id + $iteration = 302 THEN (SELECT amount FROM claims) ELSE 0 END AS amount FROM claims
sinks: {picked: {from: picked}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 3
mentions: [more than one row]
