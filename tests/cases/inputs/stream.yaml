# Iteration i reads batch i and nothing else.
name: stream
inputs:
  shops: shops/
  today: days/{iteration}/
loop:
  iterations: 12
  in_flight: 4
steps:
  out: SELECT t.id, t.tag, s.area FROM today t LEFT JOIN shops s ON s.shop_id = t.account
  counted: SELECT count(*) AS n FROM today
sinks:
  out: {from: out}
  counted: {from: counted}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 12 AS batch, i AS id, i * 7 % 17 AS account, i * 37 % 101 AS cents, 'k' || (i * 3 % 11) AS tag
    FROM range(600) t(i)
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
