# The largest and smallest integers survive filters, groups, joins and sorts.
name: integer_extremes
inputs:
  numbers: numbers/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  n: SELECT x FROM numbers CROSS JOIN knob WHERE x <> k
  grouped: SELECT x, count(*) AS n FROM n GROUP BY x
  joined: SELECT a.x FROM n a JOIN numbers b ON a.x = b.x
  ends: SELECT min(x) AS low, max(x) AS high, count(DISTINCT x) AS kinds FROM n
sinks:
  grouped: {from: grouped}
  joined: {from: joined}
  ends: {from: ends}
---
data:
  numbers/: |
    SELECT unnest([9223372036854775807, -9223372036854775807 - 1, 0, -1, 2147483648, -2147483649, 255, 256, 65536,
    NULL, 9223372036854775807, 9007199254740993, 9007199254740992])::BIGINT AS x
