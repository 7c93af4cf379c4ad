# A cheap step fails in iteration 5 before a costly one fails in iteration 4. The earlier iteration counts.
name: earliest_error_wins
inputs:
  events: events/
loop:
  iterations: 12
  in_flight: 6
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  cheap: SELECT 1 // (5 - $iteration) AS x FROM knob
  costly: |
    SELECT max(1 // (n + 4 - $iteration - 1)) AS x FROM (SELECT count(*) AS n FROM events a JOIN events b ON a.id =
    b.account + $iteration GROUP BY a.id) j
sinks:
  cheap: {from: cheap}
  costly: {from: costly}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
fails_at: 4
mentions: ["costly", "zero"]
