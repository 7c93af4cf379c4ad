# A search would never come to the row whose difference overflows.
name: overflow_outside_a_range
inputs: {t: t/}
loop: {iterations: 1}
steps:
  near: SELECT count(*) AS n FROM t a JOIN t b ON a.k = b.k AND a.v - b.v BETWEEN 0 AND 3 AND a.id < 900
sinks:
  near: {from: near}
---
data:
  t/: SELECT i AS id, i % 2 AS k, CASE WHEN i = 999 THEN -9223372036854775000 ELSE i END AS v FROM range(1000) t(i)
fails_at: 1
mentions: ['(?i)overflow']
