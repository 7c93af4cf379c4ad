# The bound of a frame is no value of the query, and may lie beyond the range of its type.
name: range_frame_at_the_end_of_time
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: |
    SELECT id,
           count(*) OVER (ORDER BY day RANGE 30 PRECEDING) AS days,
           count(*) OVER (ORDER BY day RANGE BETWEEN CURRENT ROW AND INTERVAL '1' MONTH FOLLOWING) AS months,
           count(*) OVER (ORDER BY moment RANGE BETWEEN CURRENT ROW AND INTERVAL '1' YEAR FOLLOWING) AS years,
           count(*) OVER (ORDER BY zoned DESC RANGE INTERVAL '1' DAY PRECEDING) AS zoned_days
    FROM t
sinks: {q: {from: q}}
---
data:
  t/: |
    SELECT * FROM (VALUES
      (1, DATE '2024-01-31', TIMESTAMP_NS '2024-01-01', TIMESTAMPTZ '2024-01-01 00:00:00Z'),
      (2, DATE '2024-02-29', TIMESTAMP_NS '2262-01-01', TIMESTAMPTZ '2024-01-02 00:00:00Z'),
      (3, DATE 'infinity', TIMESTAMP_NS '2262-04-11', TIMESTAMPTZ 'infinity')
    ) t(id, day, moment, zoned)
oracle_steps:
  q: SELECT id FROM t
expect:
  sinks/q: [[1, 1, 1, 2, 1, 2], [1, 2, 2, 1, 2, 1], [1, 3, 1, 1, 1, 1]]
