# An error in an iteration after the last is no error.
name: until_hides_later_errors
inputs:
  shops: shops/
loop:
  iterations: 100
  in_flight: 4
  until: SELECT k > 0 FROM knob
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  out: SELECT shop_id, 100 // (6 - $iteration) AS x FROM shops CROSS JOIN knob
sinks:
  out: {from: out}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
