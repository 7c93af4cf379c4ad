# update gives one key twice.
name: carry_repeated_key
inputs:
  colours: colours/
loop:
  iterations: 12
  in_flight: 3
carry:
  levels:
    key: [code]
    start: SELECT code, 0 AS level FROM colours
    update: SELECT CASE WHEN $iteration = 4 THEN code // 2 ELSE code END, level + 1 FROM levels
steps:
  out: SELECT * FROM levels
sinks:
  out: {from: out}
---
data:
  colours/: |
    SELECT * FROM (VALUES ('red', 1), ('green', 2), ('', 3), ('blue', 4), (NULL, 5), ('grün', 6), ('red', 7))
    t(colour, code)
fails_at: 4
mentions: ["levels", "key"]
