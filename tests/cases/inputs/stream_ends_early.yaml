# A run that until has stopped does not wait for batches that never come.
name: stream_ends_early
inputs:
  arrivals: in/{iteration}/
loop:
  iterations: 100
  in_flight: 3
  until: SELECT k > 0 FROM knob
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  out: SELECT id, $last AS is_last FROM arrivals CROSS JOIN knob
sinks:
  out: {from: out}
---
data:
  in/1/: SELECT 1 AS id
  in/1/_SUCCESS:
    text: ""
  in/2/: SELECT 2 AS id
  in/2/_SUCCESS:
    text: ""
  in/3/: SELECT 3 AS id
  in/3/_SUCCESS:
    text: ""
  in/4/: SELECT 4 AS id
  in/4/_SUCCESS:
    text: ""
