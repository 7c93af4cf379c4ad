# The local time of this timestamp is beyond the calendar.
name: odd_timestamp_in_state
loop: {iterations: 1}
state:
  s:
    start: SELECT 1 AS k, arrow_cast(8210266876799, 'Timestamp(Second, Some("+23:00"))') AS x
sinks:
  o: {from: s}
---
outcome: finished
requests:
  - {path: '/v1/runs/bad/state', status: 200}
  - {path: '/v1/runs/bad/sinks/o', status: 200}
  - {path: '/v1/runs/bad/sinks/o/why?key=1', status: 200}
