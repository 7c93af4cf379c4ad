# Arrow would take the count modulo 64, and shift by nothing.
name: shift_too_far
inputs: {t: t/}
loop: {iterations: 5}
steps:
  q: SELECT id, id << (id + 52 + $iteration) > 0 AS is_set FROM t WHERE id = 9 AND $iteration > 2
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id FROM range(10) r(i)
fails_at: 3
mentions: ["shifted by 64"]
