# Labels spread along edges until none changes.
name: carry_connected_components
inputs:
  edges: edges/
loop:
  iterations: 60
  in_flight: 2
  until: SELECT changed = 0 FROM progress
state:
  progress:
    start: SELECT 1 AS changed
    next: SELECT count(*) FROM better
carry:
  labels:
    key: [node]
    start: SELECT src AS node, src AS label FROM edges
    update: SELECT node, label FROM better
steps:
  both_ways: SELECT src, dst FROM edges UNION SELECT dst, src FROM edges
  better: |
    SELECT e.dst AS node, min(l.label) AS label FROM both_ways e JOIN labels l ON l.node = e.src JOIN labels own ON
    own.node = e.dst WHERE l.label < own.label GROUP BY e.dst
  sizes: SELECT label, count(*) AS n FROM labels WHERE $last GROUP BY label
sinks:
  sizes: {from: sizes}
---
data:
  edges/: SELECT i AS src, (i * i + 7) % 200 AS dst FROM range(200) t(i)
