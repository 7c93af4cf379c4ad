# An error in a correlated subquery's WHERE spoils its value and not the outer row, so a CASE can guard it.
name: guarded_correlated_subquery
inputs: {claims: claims/}
loop: {iterations: 4}
steps:
  outer_key: |
    SELECT id, CASE WHEN items <> 0 THEN (SELECT count(*) FROM claims o WHERE o.shop = 6 // c.items) END AS n FROM claims c
  condition: |
    SELECT id, CASE WHEN id <> 24 THEN (SELECT max(amount) FROM claims o WHERE o.id = c.id AND 6 // o.items > 1) END AS n
    FROM claims c
  inequality: |
    SELECT id, CASE WHEN items <> 0 THEN (SELECT count(*) FROM claims o WHERE o.shop = c.shop AND o.id < 90 // c.items) END AS n
    FROM claims c
  inner_key: |
    SELECT id, CASE WHEN id + $iteration = 302 THEN (SELECT count(*) FROM claims o WHERE 6 // o.items = c.shop) END AS n
    FROM claims c
sinks:
  outer_key: {from: outer_key}
  condition: {from: condition}
  inequality: {from: inequality}
  inner_key: {from: inner_key}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 3
mentions: [inner_key, zero]
