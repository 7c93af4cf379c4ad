# Three calls fail whatever value comes from `$iteration`. In `sound` the unit is one value in each iteration, as it must be.
name: call_with_iteration_that_never_runs
inputs: {t: t/}
loop: {iterations: 2}
steps:
  cut: SELECT date_trunc(unit, to_timestamp($iteration * 86400)) AS v FROM t  # <- here
  encoded: SELECT encode(CAST($iteration AS VARCHAR), unit) AS v FROM t  # <- here
  hashed: SELECT digest(CAST($iteration AS VARCHAR), 'no such method') AS v FROM t  # <- here
  sound: SELECT date_trunc(CASE WHEN $last THEN 'day' ELSE 'month' END, moment) AS v FROM t
sinks: {cut: {from: cut}, encoded: {from: encoded}, hashed: {from: hashed}, sound: {from: sound}}
---
data:
  t/: SELECT 'day' AS unit, TIMESTAMP '2024-01-01' AS moment
mentions: ["cannot take these arguments"]
