# Only the range bucket that holds a quantile is sorted. Groups have NULLs, ties, one value, or none, and the two
# neighbours of a median lie in different range buckets.
name: quantiles_by_range
inputs: {t: t/}
loop: {iterations: 1}
steps:
  whole: SELECT median(x) AS x, quantile_disc(i, 0.07) AS i, quantile_cont(x, 1) AS top, sum(i) AS ids FROM t
  grouped: >
    SELECT g, median(x) AS middle, quantile_cont(x, 0) AS least, quantile_disc(x, 0.9) FILTER (WHERE i % 3 = 0) AS high, count(*) AS n
    FROM t GROUP BY g
  counted: >
    SELECT i, g, count(x) OVER w AS place, count(x) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS size
    FROM t WINDOW w AS (PARTITION BY g ORDER BY x DESC NULLS FIRST)
  ends: >
    SELECT g, count(*) FILTER (WHERE place < 1) AS ahead, count(*) FILTER (WHERE place >= size) AS last, max(size) AS size
    FROM counted GROUP BY g
  all_rows: >
    SELECT i, count(*) OVER w AS place, count(*) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS size
    FROM t WINDOW w AS (PARTITION BY g ORDER BY x NULLS LAST)
sinks:
  whole: {from: whole}
  grouped: {from: grouped, order_by: [g]}
  ends: {from: ends, order_by: [g]}
  all_rows: {from: all_rows, order_by: [i]}
---
data:
  t/: |
    SELECT i, CASE WHEN i < 2 THEN 7 WHEN i = 2 THEN 8 WHEN i % 6 > 0 THEN i % 6 END AS g,
           CASE WHEN i < 3 THEN 1e6 * i - 3 WHEN i % 6 = 1 OR i % 11 = 0 THEN NULL WHEN i % 6 = 2 THEN i % 5
                ELSE (i * 7919 % 2003) * 0.25e0 - 100 END AS x
    FROM range(4000) t(i)
