# Claim 24 is in 25th place. The queue takes 10, 20 and then 30 claims.
name: queue_grows_to_reach_an_error
inputs: {claims: claims/}
loop: {iterations: 5, in_flight: 2}
steps:
  ranked: SELECT id, amount // items AS price, row_number() OVER (ORDER BY amount + $iteration DESC) AS place FROM claims
  queue: SELECT * FROM ranked WHERE place <= 10 * $iteration
sinks: {queue: {from: queue}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 3
mentions: [ranked, zero]
