# DataFusion fails in these as soon as a list has an item. `array_has` can look for a struct.
name: search_for_a_struct
inputs: {t: t/}
loop: {iterations: 1}
steps:
  found: SELECT array_position(items, item) AS v FROM t  # <- here
  removed: SELECT array_remove_all(items, item) AS v FROM t  # <- here
  sound: SELECT array_has(items, item) AS v FROM t
sinks: {found: {from: found}, removed: {from: removed}, sound: {from: sound}}
---
data:
  t/: "SELECT [{a: 1}] AS items, {a: 1} AS item"
mentions: ["cannot look for a struct"]
