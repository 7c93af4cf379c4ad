# Two sinks of a stream, each of which has no rows in some versions. test_postgres.py sends them to tables.
name: two_sinks_fed_by_day
inputs:
  today: days/{iteration}/
loop:
  iterations: 12
  in_flight: 2
state:
  bar:
    start: SELECT 10 AS height
    next: SELECT height + 3 FROM bar
steps:
  above: SELECT id, cents FROM today CROSS JOIN bar WHERE cents > height AND $iteration % 4 <> 0
  total: SELECT count(*) AS id, sum(cents) AS cents FROM today HAVING $iteration % 6 <> 0
sinks:
  queue: {from: above, order_by: [cents]}
  totals: {from: total}
---
data:
  days/{iteration}/: SELECT 1 + i % 12 AS batch, i AS id, i * 37 % 101 AS cents FROM range(600) t(i)
