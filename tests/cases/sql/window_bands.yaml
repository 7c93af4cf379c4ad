# Where a plan cuts partitions into bands, each call needs something else from the other bands.
name: window_bands
inputs: {t: t/}
loop: {iterations: 2}
steps:
  running: >
    SELECT id, sum(v) OVER w AS total, count(v) OVER w AS seen, count(*) OVER w AS n, avg(v) OVER w AS mean,
           min(v) OVER w AS least, max(label) OVER w AS last_label, bool_or(v > 990) OVER w AS any_high,
           sum(price) OVER w AS spent, sum(f / 3) OVER w AS thirds, avg(v / 7.0) OVER w AS mean_seventh,
           dense_rank() OVER w AS level, rank() OVER w AS place
    FROM t WINDOW w AS (PARTITION BY k ORDER BY x + $iteration DESC NULLS FIRST)
  before: >
    SELECT id, sum(v) OVER w AS total, max(v) OVER w AS most, count(v) OVER w AS seen, sum(exp(f)) OVER w AS spread
    FROM t WINDOW w AS (ORDER BY f, id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
  near: >
    SELECT id, lag(v) OVER w AS one_back, lead(label, 3, 'none') OVER w AS three_on, lag(v, 0) OVER w AS own,
           sum(v) OVER (w ROWS BETWEEN 7 PRECEDING AND 2 PRECEDING) AS past,
           sum(f) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS around,
           count(*) OVER (w ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING) AS ahead,
           first_value(v) OVER (w ROWS 2 PRECEDING) AS first_of_three, sum(v) OVER (w ROWS UNBOUNDED PRECEDING) AS total,
           dense_rank() OVER w AS level
    FROM t WINDOW w AS (PARTITION BY k ORDER BY x DESC NULLS LAST, id)
  dated: >
    SELECT id, lag(id) OVER w AS earlier, row_number() OVER w AS n, lead(id) OVER (ORDER BY price, id) AS dearer,
           sum(v) OVER (ORDER BY moment) AS total
    FROM t WINDOW w AS (PARTITION BY k ORDER BY day, id)
  # No running sum overflows, and no sum of three neighbours. That of the second band does, as do two neighbours.
  huge: SELECT id, CASE WHEN id IN (2, 300, 301) THEN 5000000000000000000 * CASE WHEN id = 2 THEN -1 ELSE 1 END ELSE 0 END AS v FROM t
  huge_so_far: SELECT id, sum(v) OVER (ORDER BY id) AS total FROM huge
  pairs: SELECT id, 5000000000000000000 * CASE WHEN id % 3 = 1 THEN -1 ELSE 1 END AS v FROM t WHERE id < 2999
  huge_near: SELECT id, sum(v) OVER (ORDER BY id ROWS 2 PRECEDING) AS total FROM pairs
sinks:
  running: {from: running, order_by: [id]}
  before: {from: before, order_by: [id]}
  near: {from: near, order_by: [id]}
  dated: {from: dated, order_by: [id]}
  huge_so_far: {from: huge_so_far, order_by: [id]}
  huge_near: {from: huge_near, order_by: [id]}
---
data:
  t/: >
    SELECT i AS id, CASE WHEN i % 3 = 0 THEN 0 WHEN i % 17 > 0 THEN i % 5 END AS k,
           CASE WHEN i % 41 > 0 THEN (i * 7919 % 701) * (i % 7) - 300 END AS x,
           CASE WHEN i % 4 > 0 AND i * 7919 % 701 < 650 THEN i * 31 % 1000 END AS v, (i * 613 % 997 - 200) / 8.0::DOUBLE AS f,
           'l' || (i * 13 % 89) AS label, ((i * 37 % 5000) / 100.0)::DECIMAL(9, 2) AS price,
           DATE '2020-01-01' + (i * 7 % 1500)::INT AS day, TIMESTAMP '2020-01-01' + to_hours(i * 11 % 30000) AS moment
    FROM range(3000) r(i)
