# The last iteration evaluates neither next nor update.
name: last_skips_next_and_update
inputs:
  colours: colours/
loop:
  iterations: 4
  in_flight: 2
state:
  s:
    start: SELECT 1 AS x
    next: SELECT x + 10 // (4 - $iteration) FROM s
carry:
  c:
    key: [code]
    start: SELECT code, 0 AS x FROM colours
    update: SELECT code, x + 10 // (4 - $iteration) FROM c
steps:
  out: SELECT c.code, c.x + s.x AS x FROM c CROSS JOIN s
sinks:
  out: {from: out}
---
data:
  colours/: |
    SELECT * FROM (VALUES ('red', 1), ('green', 2), ('', 3), ('blue', 4), (NULL, 5), ('grün', 6), ('red', 7))
    t(colour, code)
