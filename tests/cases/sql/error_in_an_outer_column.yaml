# An error in an outer column spoils a correlated subquery for its own row alone, so dropping that row is enough.
name: error_in_an_outer_column
inputs: {t: t/}
loop: {iterations: 2}
steps:
  c: SELECT id, shop, 6 // items AS bad FROM t
  asked: |
    SELECT id,
           (SELECT count(*) FROM t o WHERE o.id < c.bad) AS inequality,
           (SELECT count(*) FROM t o WHERE o.shop = c.shop AND o.id < c.bad) AS mixed,
           (SELECT o.id FROM t o WHERE o.shop = c.bad ORDER BY o.id LIMIT 1) AS limited,
           (SELECT count(*) FROM t o WHERE o.shop = c.bad GROUP BY o.shop) AS grouped,
           (SELECT max(o.id + c.bad) FROM t o WHERE o.shop = c.shop) AS argument,
           EXISTS (SELECT 1 FROM t o WHERE o.id + 2 < c.bad GROUP BY o.shop) AS found,
           c.shop IN (SELECT o.shop FROM t o WHERE o.id < c.bad) AS listed
    FROM c
  q: SELECT * FROM asked WHERE id <> 24
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, i % 7 AS shop, CASE WHEN i = 24 THEN 0 ELSE 1 + i % 3 END AS items FROM range(60) r(i)
oracle_steps:
  c: SELECT id, shop, 6 / items AS bad FROM t WHERE id <> 24
