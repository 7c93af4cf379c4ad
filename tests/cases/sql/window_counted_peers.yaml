# No call tells peers apart, so a plan may count each group of them, and take the window over the groups.
name: window_counted_peers
inputs: {t: t/}
loop: {iterations: 2}
steps:
  ranks: >
    SELECT id, rank() OVER w AS place, dense_rank() OVER w AS level, percent_rank() OVER w AS p, cume_dist() OVER w AS c,
           count(*) OVER w AS n, sum(price) OVER w AS spent
    FROM t WINDOW w AS (PARTITION BY k ORDER BY label DESC NULLS FIRST, (day + $iteration) % 3)
  weeks: >
    SELECT id, sum(v) OVER w AS total, avg(v) OVER w AS mean, count(v) OVER w AS seen, count(*) OVER w AS n,
           max(label) OVER w AS last_label, bool_and(v > 20) OVER w AS all_high
    FROM t WINDOW w AS (PARTITION BY k, id % 2 ORDER BY day NULLS LAST RANGE BETWEEN 7 PRECEDING AND 2 PRECEDING)
  around: SELECT id, min(v) OVER (ORDER BY f DESC GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS least FROM t
  at_risk: >
    SELECT id, sum(f * v * $iteration) OVER w AS total, avg(f * v) OVER w AS mean, rank() OVER w AS place
    FROM t WINDOW w AS (PARTITION BY k ORDER BY day)
sinks:
  at_risk: {from: at_risk, order_by: [id]}
  ranks: {from: ranks, order_by: [id]}
  weeks: {from: weeks, order_by: [id]}
  around: {from: around, order_by: [id]}
---
data:
  t/: >
    SELECT i AS id, CASE WHEN i % 17 > 0 THEN i % 5 END AS k, CASE WHEN i % 41 > 0 THEN (i * 7 % 23) * (i % 3) END AS day,
           CASE WHEN i % 4 > 0 AND i * 7 % 23 > 3 THEN i * 31 % 1000 END AS v, (i * 613 % 37 - 20) / 8.0::DOUBLE AS f,
           CASE WHEN i % 19 > 0 THEN 'l' || (i * 13 % 9) END AS label, ((i * 37 % 5000) / 100.0)::DECIMAL(9, 2) AS price
    FROM range(2000) r(i)
