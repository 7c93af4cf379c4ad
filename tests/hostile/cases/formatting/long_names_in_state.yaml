# A small value is 4 GB of JSON, because each of its items repeats a long name.
name: long_names_in_state
loop: {iterations: 1}
state:
  s:
    start: SELECT 1 AS k, array_repeat(named_struct('@name@', true), 400000) AS x
sinks:
  o: {from: s}
---
outcome: finished
repeat: {name: [n, 10000]}
requests:
  - {path: '/v1/runs/bad/state', status: 400, mentions: needs over}
  - {path: '/v1/runs/bad/sinks/o', status: 400, mentions: needs over}
  - {path: '/v1/runs/bad/sinks/o/why?key=1', status: 400, mentions: needs over}
