# update writes other keys than it read, so its rows change workers.
name: carry_update_moves_keys
inputs:
  events: events/
loop:
  iterations: 6
  in_flight: 2
carry:
  cells:
    key: [account]
    start: SELECT account, sum(cents) AS x FROM events GROUP BY account
    update: SELECT account + 1000, x % 1000 + $iteration FROM cells WHERE account % 3 = 0
steps:
  out: SELECT count(*) AS n, sum(x * (account % 7)) AS total FROM cells
sinks:
  out: {from: out}
---
data:
  events/: |
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7919 % 20011 END AS account, i * 104729 % 1000 AS cents,
           'k' || (i * 31 % 5003) AS tag, (i * 613 % 997) / 7e0 AS weight
    FROM range(60000) t(i)
