# The lag, worked out by hand: next sees the newest state, but the step of two iterations ago.
name: in_flight_by_hand
inputs:
  shops: shops/
loop:
  iterations: 5
  in_flight: 2
state:
  s:
    start: SELECT 1 AS x
    next: SELECT s.x + seen.y + $iteration FROM s CROSS JOIN seen
steps:
  seen: SELECT x * 10 AS y FROM s CROSS JOIN (SELECT count(*) AS n FROM shops) c
sinks:
  seen: {from: seen}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
expect:
  state/s:
    - [1, 1]
    - [2, 1]
    - [3, 12]
    - [4, 24]
    - [5, 147]
