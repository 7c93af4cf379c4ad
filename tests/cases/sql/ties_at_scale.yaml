# Many tied rows on many workers. The oracle is given the tie-break in full.
name: ties_at_scale
inputs:
  events: events/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  p: SELECT account % 5 AS g, cents // 100 AS band, tag, id FROM e
  e: SELECT e.id, e.account, e.cents + k.k AS cents, e.tag, e.weight FROM events e CROSS JOIN knob k
  numbered: SELECT *, row_number() OVER (PARTITION BY g ORDER BY band DESC) AS place FROM p
  top_rows: SELECT * FROM numbered WHERE place <= 20
  limited: SELECT * FROM p ORDER BY band LIMIT 50
  unordered: SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g) AS place FROM p) n WHERE place <= 3
sinks:
  top_rows: {from: top_rows}
  limited: {from: limited}
  unordered: {from: unordered}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
oracle_steps:
  numbered: SELECT *, row_number() OVER (PARTITION BY g ORDER BY band DESC, tag, id) AS place FROM p
  limited: SELECT * FROM p ORDER BY band, g, tag, id LIMIT 50
  unordered: |
    SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY band, tag, id) AS place FROM p) n WHERE place
    <= 3
