# update sees the state of its own iteration, and is cast to the types of start.
name: carry_update_reads_state
inputs:
  colours: colours/
loop:
  iterations: 9
  in_flight: 3
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
carry:
  levels:
    key: [code]
    start: SELECT code, 0 AS level, colour FROM colours
    update: |
      SELECT code, trunc(level * 0.9 + k), CASE WHEN k % 2 = 0 THEN colour END FROM levels CROSS JOIN knob WHERE
      code <> $iteration
steps:
  out: SELECT * FROM levels
sinks:
  out: {from: out}
---
data:
  colours/: |
    SELECT * FROM (VALUES ('red', 1), ('green', 2), ('', 3), ('blue', 4), (NULL, 5), ('grün', 6), ('red', 7))
    t(colour, code)
