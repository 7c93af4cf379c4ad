# The last claim is nowhere near the top, so a plan that joins only the first claims would never test it. But in
# iteration 3 its condition is an error, and a failed row leaves the whole order open.
name: condition_behind_a_queue
inputs: {claims: claims/}
loop: {iterations: 5}
steps:
  recent: SELECT id, shop, amount FROM claims WHERE shop <> $iteration + 9
  totals: SELECT shop, count(*) AS n FROM recent GROUP BY shop
  joined: SELECT r.id, t.n FROM recent r JOIN totals t ON t.shop = r.shop WHERE t.n // (r.id + $iteration * 1000 - 5999) < 99
  queue: SELECT * FROM joined ORDER BY id LIMIT 3
sinks: {queue: {from: queue}}
---
data:
  claims/: SELECT CASE WHEN i = 299 THEN 2999 ELSE i END AS id, i % 7 AS shop, i AS amount FROM range(300) t(i)
fails_at: 3
mentions: [joined, zero]
