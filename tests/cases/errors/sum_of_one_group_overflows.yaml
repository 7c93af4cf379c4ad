# The sums of shop 3 overflow in every iteration, but only the third shows that shop.
name: sum_of_one_group_overflows
inputs: {claims: claims/}
loop: {iterations: 4}
steps:
  cents: SELECT id, shop, CASE WHEN shop = 3 THEN 1000000000000000000 ELSE amount END AS cents FROM claims
  totals: SELECT shop, sum(cents) AS total FROM cents GROUP BY shop
  running: SELECT id, shop, sum(cents) OVER (PARTITION BY shop ORDER BY id) AS total FROM cents
  shown: SELECT shop, total FROM totals WHERE shop = $iteration
  early: SELECT id, total FROM running WHERE id < 40
sinks: {shown: {from: shown}, early: {from: early}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 3
mentions: [totals|running, overflow]
