# Infinities and NaN in sums, extremes, groups and the order of a sink.
name: float_specials
inputs:
  terms: terms/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  x: SELECT g, x + k AS x FROM terms CROSS JOIN knob
  summed: SELECT g, sum(x) AS total, min(x) AS low, max(x) AS high FROM x GROUP BY g
  grouped: SELECT x, count(*) AS n FROM x GROUP BY x
sinks:
  summed: {from: summed}
  grouped: {from: grouped}
---
data:
  terms/: |
    SELECT g, x::DOUBLE AS x FROM (VALUES (1, 'inf'), (1, '1'), (2, '-inf'), (2, '5'), (3, 'nan'), (3, '2'), (3,
    'nan'), (4, '1e300'), (4, '1e-300'), (5, NULL)) t(g, x)
