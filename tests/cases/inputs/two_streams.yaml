# Two streams joined batch by batch, one with its number inside a name.
name: two_streams
inputs:
  refunds: refunds/day={iteration}/
  today: days/{iteration}/
loop:
  iterations: 8
  in_flight: 3
steps:
  out: SELECT t.id, r.refund FROM today t FULL JOIN refunds r ON r.id = t.id
sinks:
  out: {from: out}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 12 AS batch, i AS id, i * 7 % 17 AS account, i * 37 % 101 AS cents, 'k' || (i * 3 % 11) AS tag
    FROM range(600) t(i)
  refunds/day={iteration}/: SELECT 1 + i % 6 AS batch, i * 5 AS id, i AS refund FROM range(60) t(i)
