# Long values that share a long prefix, as keys and as output.
name: long_text
inputs:
  texts: texts/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  t: SELECT id, body FROM texts CROSS JOIN knob WHERE id >= k
  grouped: SELECT body, count(*) AS n FROM t GROUP BY body
  joined: SELECT a.id, b.id AS other FROM t a JOIN texts b ON a.body = b.body
sinks:
  grouped: {from: grouped}
  joined: {from: joined}
---
data:
  texts/: SELECT i AS id, repeat('é', i % 4 * 3000 + 5) || (i % 9) AS body FROM range(60) t(i)
