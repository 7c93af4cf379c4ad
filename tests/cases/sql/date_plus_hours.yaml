# DataFusion would drop the 12 hours that do not make a day.
name: date_plus_hours
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: SELECT day + INTERVAL '36' HOUR AS due FROM t
sinks: {q: {from: q}}
---
data:
  t/: SELECT i AS id, DATE '2024-01-01' AS day FROM range(9) r(i)
