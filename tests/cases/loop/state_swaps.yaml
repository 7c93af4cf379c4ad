# Every next sees the tables as they were before any of them ran.
name: state_swaps
inputs:
  shops: shops/
loop:
  iterations: 12
  in_flight: 2
state:
  a:
    start: SELECT 0 AS x
    next: SELECT x FROM b
  b:
    start: SELECT 1 AS x
    next: SELECT a.x + b.x FROM a CROSS JOIN b
steps:
  out: SELECT a.x, b.x AS y, count(*) AS n FROM a CROSS JOIN b CROSS JOIN shops GROUP BY a.x, b.x
sinks:
  out: {from: out}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
