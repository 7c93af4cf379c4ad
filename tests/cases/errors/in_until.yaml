# `until` is first evaluated in iteration 3, and fails in iteration 5.
name: in_until
inputs: {claims: claims/}
loop: {iterations: 9, in_flight: 2, until: SELECT 1 // (k * (k - 3)) > 5 FROM knob}
state:
  knob: {start: SELECT 0 AS k, next: SELECT k + 1 FROM knob}
sinks: {knob: {from: knob}}
---
data:
  claims/: SELECT i AS id, i % 7 AS shop, 1000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 5
mentions: [until, zero]
