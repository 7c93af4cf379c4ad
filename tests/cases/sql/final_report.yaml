# Steps that only the last iteration wants. Skipping them before must not divide by a count of zero, or lose a row.
name: final_report
inputs:
  events: events/
loop:
  iterations: 4
  in_flight: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  e: SELECT e.id, e.account, e.cents + k.k AS cents FROM events e CROSS JOIN knob k
  overall: SELECT count(*) AS n, sum(cents) AS cents FROM e
  per_account: SELECT account, sum(cents) AS cents FROM e GROUP BY account
  shares: >
    SELECT coalesce(p.account, x.id) AS account, p.cents - o.cents // o.n AS excess, 1000 // o.n AS weight
    FROM per_account p FULL JOIN events x ON x.id = p.account + 295 CROSS JOIN overall o
  report: SELECT * FROM shares WHERE $last
  even: SELECT cents // n AS mean FROM (SELECT count(*) AS n, sum(cents + 1) AS cents FROM e) t WHERE $iteration % 2 = 0
sinks:
  report: {from: report}
  even: {from: even}
---
data:
  events/: SELECT i AS id, i * 7 % 11 AS account, i * 104729 % 1000 AS cents FROM range(300) t(i)
