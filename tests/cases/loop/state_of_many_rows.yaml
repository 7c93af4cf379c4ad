# Twenty thousand rows of state, rewritten in every iteration.
name: state_of_many_rows
inputs:
  events: events/
loop:
  iterations: 4
  in_flight: 2
state:
  weights:
    start: SELECT DISTINCT account, 1 AS w FROM events
    next: SELECT account, total % 97 FROM totals
steps:
  totals: |
    SELECT e.account, sum(e.cents + w.w) AS total FROM events e JOIN weights w ON w.account = e.account GROUP BY
    e.account
  out: SELECT count(*) AS n, sum(total) AS total FROM totals
sinks:
  out: {from: out}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
