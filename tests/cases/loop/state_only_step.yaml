# A step that reads only state belongs to its own iteration, also when next reads it beside a newer state.
name: state_only_step
inputs:
  shops: shops/
loop:
  iterations: 12
  in_flight: 3
state:
  s:
    start: SELECT 1 AS x
    next: SELECT (s.x + d.y) % 1009 FROM s CROSS JOIN doubled d
steps:
  doubled: SELECT x * 2 AS y FROM s
  out: SELECT shop_id + y AS z FROM shops CROSS JOIN doubled
sinks:
  doubled: {from: doubled}
  out: {from: out}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
