# Every update sees the carried tables as they were before any update ran.
name: carry_two_tables_swap
inputs:
  colours: colours/
loop:
  iterations: 10
  in_flight: 2
carry:
  a:
    key: [code]
    start: SELECT code, code AS x FROM colours
    update: SELECT code, x FROM b
  b:
    key: [code]
    start: SELECT code, 1 AS x FROM colours
    update: SELECT a.code, a.x + b.x FROM a JOIN b ON a.code = b.code
steps:
  out: SELECT a.code, a.x, b.x AS y FROM a JOIN b ON a.code = b.code
sinks:
  out: {from: out}
---
data:
  colours/: |
    SELECT * FROM (VALUES ('red', 1), ('green', 2), ('', 3), ('blue', 4), (NULL, 5), ('grün', 6), ('red', 7))
    t(colour, code)
