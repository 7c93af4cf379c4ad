# A row that any condition drops cannot fail the run: before or after the division, in a later step, or in a join.
# Claim 24 is of shop 3, which is unknown.
name: guards_in_any_order
inputs: {claims: claims/, shops: shops/}
loop: {iterations: 2}
steps:
  after: SELECT id FROM claims WHERE amount // items > 400 AND items <> 0
  either: SELECT id, amount // items > 400 OR items = 0 AS is_odd FROM claims
  by_null: SELECT id FROM claims WHERE (amount // items > 400 AND nullif(items, 0) > 0) OR id = 1
  dear: SELECT id, items FROM claims WHERE amount // items > 400
  later: SELECT id FROM dear WHERE items > 0
  joined: SELECT c.id FROM claims c JOIN shops s ON s.shop = c.shop WHERE c.amount // c.items > 400
  keyed: SELECT c.id FROM claims c JOIN shops s ON s.shop = 10 // c.items AND c.items > 0
  spare: SELECT coalesce(id, amount // items) AS id FROM claims
sinks:
  after: {from: after}
  either: {from: either}
  by_null: {from: by_null}
  later: {from: later}
  joined: {from: joined}
  keyed: {from: keyed}
  spare: {from: spare}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
  shops/: SELECT i AS shop, i * 10 AS size FROM range(7) t(i) WHERE i <> 3
