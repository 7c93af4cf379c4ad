# One step feeds both sides of a join, with more rows than a channel holds and a third of them on one key.
name: join_diamond
inputs:
  events: events/
loop:
  iterations: 5
  in_flight: 3
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  e: SELECT e.id, e.account, e.cents + k.k AS cents, e.tag, e.weight FROM events e CROSS JOIN knob k
  per_account: SELECT account, count(*) AS n, max(cents) AS top FROM e GROUP BY account
  out: SELECT e.id, p.n FROM e JOIN per_account p ON p.account = e.account WHERE e.cents = p.top AND e.id % 7 = 0
sinks:
  out: {from: out}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
