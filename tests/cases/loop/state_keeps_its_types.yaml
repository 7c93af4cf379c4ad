# next is cast to the names and types of start, by position.
name: state_keeps_its_types
inputs:
  shops: shops/
loop:
  iterations: 5
state:
  s:
    start: SELECT 10 AS whole, 0.5 AS real_number, 'a' AS label
    next: SELECT trunc(whole * 1.37) AS label, $iteration AS whole, whole AS other FROM s
steps:
  out: SELECT whole, real_number, label, count(*) AS n FROM s CROSS JOIN shops GROUP BY 1, 2, 3
sinks:
  out: {from: out}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
