# A column with nothing but NULLs.
name: all_null_column
inputs:
  blanks: blanks/
  shops: shops/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  out: |
    SELECT x, label, count(*) AS n, sum(x + k) AS total, max(label) AS top FROM blanks CROSS JOIN knob GROUP BY x,
    label
  joined: SELECT b.id, s.area FROM blanks b LEFT JOIN shops s ON s.shop_id = b.x
sinks:
  out: {from: out}
  joined: {from: joined}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
  blanks/: SELECT i AS id, NULL::BIGINT AS x, NULL::VARCHAR AS label FROM range(10) t(i)
