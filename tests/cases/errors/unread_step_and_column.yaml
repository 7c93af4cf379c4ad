# Claim 24 has no items. Nothing reads the one step, or the column of the other.
name: unread_step_and_column
inputs: {claims: claims/}
loop: {iterations: 3}
steps:
  unread: SELECT amount // items AS price FROM claims
  priced: SELECT id, amount // items AS price FROM claims
  ids: SELECT id FROM priced
sinks: {ids: {from: ids}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
