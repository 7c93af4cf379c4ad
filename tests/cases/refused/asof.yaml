# The nearest row is by one value.
name: asof
inputs: {t: t/}
loop: {iterations: 1}
steps:
  none: SELECT a.id FROM t a ASOF JOIN t b ON a.k = b.k  # <- here
  two: SELECT a.id FROM t a ASOF JOIN t b ON a.k > b.k AND a.id >= b.id  # <- here
  mixed: SELECT a.id FROM t a ASOF JOIN t b ON a.id - b.id > 0  # <- here
sinks:
  none: {from: none}
  two: {from: two}
  mixed: {from: mixed}
---
data:
  t/: SELECT i AS id, i % 3 AS k FROM range(10) t(i)
mentions: [needs exactly one inequality]
