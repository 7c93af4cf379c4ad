# Rounding multiplies by a power of ten, which must not turn a large number into infinity.
name: rounding_large_floats
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: SELECT id, round(big, 15) AS rounded, round(big, 20) AS further, trunc(big, 20) AS cut FROM t
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, nullif(i - 3, 2) * 1e300 AS big FROM range(10) r(i)
