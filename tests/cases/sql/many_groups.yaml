# Tens of thousands of groups, regrouped by a key that changes in every iteration.
name: many_groups
inputs:
  events: events/
loop:
  iterations: 3
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  e: SELECT e.id, e.account, e.cents + k.k AS cents, e.tag, e.weight FROM events e CROSS JOIN knob k
  groups: SELECT (id * 7 + cents) % 30011 AS g, tag, count(*) AS n, sum(weight) AS w FROM e GROUP BY 1, 2
  out: |
    SELECT g % 13 AS bucket, count(*) AS n, count(DISTINCT tag) AS tags, max(w) AS top, sum(w) AS w
    FROM groups GROUP BY g % 13
sinks:
  out: {from: out}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
