# Claim 24, of shop 3, may or may not be dear. That leaves its shop's count open, but not that the shop has dear
# claims.
name: failed_row_spoils_its_group
inputs: {claims: claims/}
loop: {iterations: 4}
steps:
  dear: SELECT id, shop FROM claims WHERE amount // items > 400
  counts: SELECT shop, count(*) AS n FROM dear GROUP BY shop
  shops: SELECT shop FROM counts
  shown: SELECT * FROM counts WHERE shop = $iteration
sinks: {shops: {from: shops}, shown: {from: shown}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 3
mentions: [dear, zero]
