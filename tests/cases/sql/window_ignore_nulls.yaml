# IGNORE NULLS counts only the rows that have a value, and never looks beyond the partition or the frame.
name: window_ignore_nulls
inputs:
  t: t/
loop:
  iterations: 2
steps:
  filled: |
    SELECT i, x, s,
           last_value(x IGNORE NULLS) OVER w AS carried_forward,
           first_value(s IGNORE NULLS) OVER (w ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING) AS soon,
           nth_value(x, 2 IGNORE NULLS) OVER (w ROWS BETWEEN 4 PRECEDING AND 1 PRECEDING) AS second,
           lag(x IGNORE NULLS) OVER w AS earlier,
           lead(x, 2, -1 IGNORE NULLS) OVER w AS later,
           lag(s, 3 IGNORE NULLS) OVER w AS earlier_text,
           lag(CAST(NULL AS BIGINT) IGNORE NULLS) OVER w AS never,
           lag(i IGNORE NULLS) OVER w AS always,
           lag(x) OVER w AS plain
    FROM t WHERE i > $iteration WINDOW w AS (PARTITION BY i % 7 ORDER BY i)
sinks:
  filled: {from: filled}
---
data:
  t/: >
    SELECT i, CASE WHEN i * i % 11 < 4 AND i % 7 <> 2 THEN i * 3 END AS x, ['a', NULL, NULL, 'b', NULL][1 + i % 5] AS s
    FROM range(400) t(i)
