# The selected columns break ties, so they are all keys of the order, even in a row that is not among the first.
name: in_an_order
inputs: {claims: claims/}
loop: {iterations: 3}
steps:
  first: SELECT id, amount // (items + 2 - $iteration) AS price FROM claims ORDER BY id LIMIT 3
sinks: {first: {from: first}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 2
mentions: [first, zero]
