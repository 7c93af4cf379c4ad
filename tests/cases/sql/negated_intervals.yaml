# A minus negates every part of an interval.
name: negated_intervals
loop: {iterations: 1}
steps:
  out: >
    SELECT TIMESTAMP '2024-03-10 10:00:00' + -INTERVAL '1 hour 30 minutes' AS a,
           TIMESTAMP '2024-03-10 10:00:00' + -INTERVAL '1 month 1 day 2 hours' AS b,
           TIMESTAMP '2024-03-10 10:00:00' + -INTERVAL '-1 day 2 hours' AS c,
           TIMESTAMP '2024-03-10 10:00:00' - -INTERVAL 3 DAY AS d
sinks:
  out: {from: out}
---
data: {}
