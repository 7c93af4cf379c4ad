# Orders, partitions and keys go by an interval's length. Arrow would put 40 days before 1 month.
name: intervals_in_order
inputs: {t: t/}
loop: {iterations: 1}
steps:
  spans: |
    SELECT id, CASE id % 5 WHEN 0 THEN INTERVAL '1' MONTH WHEN 1 THEN INTERVAL '40' DAY WHEN 2 THEN INTERVAL '30' DAY
                           WHEN 3 THEN INTERVAL '1000' HOUR END AS span
    FROM t
  ranked: |
    SELECT id, rank() OVER (ORDER BY span) AS place, count(*) OVER (PARTITION BY span) AS peers,
           nullif(span, INTERVAL '720' HOUR) IS NULL AS is_a_month
    FROM spans
  shortest: SELECT id FROM spans ORDER BY span, id LIMIT 5
  counted: SELECT count(DISTINCT span) AS n FROM spans
  joined: SELECT count(*) AS n FROM spans a JOIN spans b USING (span)
sinks:
  ranked: {from: ranked}
  shortest: {from: shortest}
  counted: {from: counted}
  joined: {from: joined}
---
data:
  t/: SELECT i AS id FROM range(10) r(i)
oracle_steps:
  spans: SELECT id, [720, 960, 720, 1000, NULL][id % 5 + 1] AS span FROM t
  ranked: |
    SELECT id, rank() OVER (ORDER BY span) AS place, count(*) OVER (PARTITION BY span) AS peers,
           nullif(span, 720) IS NULL AS is_a_month
    FROM spans
