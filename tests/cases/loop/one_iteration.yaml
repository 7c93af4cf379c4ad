# The only iteration is the last, so next never runs.
name: one_iteration
inputs:
  shops: shops/
loop:
  iterations: 1
state:
  s:
    start: SELECT 0 AS x
    next: SELECT 1 // x FROM s
steps:
  out: SELECT shop_id, $last AS is_last, x FROM shops CROSS JOIN s
sinks:
  out: {from: out}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
