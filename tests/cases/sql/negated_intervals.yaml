# A minus negates every part of an interval.
name: negated_intervals
loop: {iterations: 1}
steps:
  out: >
    SELECT TIMESTAMP '2024-03-10 10:00:00' + -INTERVAL '1 hour 30 minutes' AS a,
           TIMESTAMP '2024-03-10 10:00:00' + -INTERVAL '1 month 1 day 2 hours' AS b,
           TIMESTAMP '2024-03-10 10:00:00' + -INTERVAL '-1 day 2 hours' AS c,
           TIMESTAMP '2024-03-10 10:00:00' - -INTERVAL 3 DAY AS d
  inside: SELECT TIMESTAMP '2024-03-10 10:00:00' + INTERVAL -'1 hour 30 minutes' AS a
  days: SELECT value + 1 AS day FROM generate_series(DATE '2024-01-03', DATE '2024-01-01', -INTERVAL '1 day')
sinks:
  out: {from: out}
  inside: {from: inside}
  days: {from: days}
---
oracle_steps:
  inside: SELECT TIMESTAMP '2024-03-10 08:30:00' AS a
  days: SELECT DATE '2024-01-02' + CAST(i AS INT) AS day FROM range(3) t(i)
data: {}
