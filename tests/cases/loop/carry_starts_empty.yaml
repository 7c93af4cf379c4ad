# A carried table with text keys that starts with no rows, and remembers when each key was first seen.
name: carry_starts_empty
inputs:
  nothing: nothing/
  today: days/{iteration}/
loop:
  iterations: 10
  in_flight: 2
carry:
  seen:
    key: [tag]
    start: SELECT label AS tag, 0 AS since FROM nothing
    update: SELECT tag, $iteration FROM fresh
steps:
  fresh: SELECT DISTINCT t.tag FROM today t LEFT ANTI JOIN seen s ON s.tag = t.tag WHERE t.cents < 9
  known: SELECT t.id, s.since FROM today t JOIN seen s ON s.tag = t.tag
sinks:
  fresh: {from: fresh}
  known: {from: known}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 12 AS batch, i AS id, i * 7 % 17 AS account, i * 37 % 101 AS cents, 'k' || (i * 3 % 11) AS tag
    FROM range(600) t(i)
  nothing/: SELECT i AS id, i AS shop_id, 'x' AS label, i * 1e0 AS price FROM range(0) t(i)
