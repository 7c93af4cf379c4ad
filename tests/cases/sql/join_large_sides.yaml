# Both sides are large and change, so both must cross the network.
name: join_large_sides
inputs:
  events: events/
loop:
  iterations: 3
  in_flight: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  e: SELECT e.id, e.account, e.cents + k.k AS cents, e.tag, e.weight FROM events e CROSS JOIN knob k
  out: |
    SELECT a.id % 10 AS bucket, count(*) AS n, count(b.id) AS matched, sum(a.cents + b.cents) AS total
    FROM e a FULL JOIN e b ON b.id = a.account * 3 + a.cents AND a.cents < b.cents GROUP BY a.id % 10
  by_tag: SELECT count(*) AS n, sum(a.cents - b.id) AS total FROM e a JOIN e b ON a.tag = b.tag AND a.id < b.id
sinks:
  out: {from: out}
  by_tag: {from: by_tag}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
