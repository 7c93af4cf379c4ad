# A claim whose key is an error might match any shop, so a filter on the shop does not drop it.
name: in_a_join_key
inputs: {claims: claims/, shops: shops/}
loop: {iterations: 3}
steps:
  joined: SELECT c.id, s.size FROM claims c JOIN shops s ON s.shop = 10 // c.items
  shown: SELECT id FROM joined WHERE size > 1000 AND id <> 23 + $iteration
sinks: {shown: {from: shown}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
  shops/: SELECT i AS shop, i * 10 AS size FROM range(7) t(i) WHERE i <> 3
fails_at: 2
mentions: [joined, zero]
