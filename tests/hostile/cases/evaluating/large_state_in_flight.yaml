# A state of 10 MB is allowed, but 1,024 versions of it are not.
name: large_state_in_flight
inputs: {claims: claims/}
loop: {iterations: 3000, in_flight: 1024}
state:
  t:
    start: SELECT value AS x, md5(value::varchar) AS y FROM range(250000)
    next: SELECT x + 1, md5(y) FROM t
steps:
  s: |
    SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
---
outcome: paused
mentions: ['too little room']
