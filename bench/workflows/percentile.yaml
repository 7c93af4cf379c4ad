# Ranks. Each region's cutoff is the score at its 99th percentile, and a third of the claims share one desk.
name: percentile
inputs:
  claims: claims/
loop:
  iterations: 10
state:
  weights:
    start: SELECT 5 AS per_day, 20 AS per_item
    next: SELECT w.per_day + t.n % 3, w.per_item + t.n % 2 FROM weights w CROSS JOIN total t
steps:
  scored: >
    SELECT c.claim_id, CASE WHEN c.claim_id % 3 = 0 THEN -1 ELSE c.region END AS desk, c.confirmed_fraud,
           c.amount_cents // 1000 + w.per_day * c.report_delay_days + w.per_item * c.line_items AS score
    FROM claims c CROSS JOIN weights w
  ranked: SELECT *, percent_rank() OVER (PARTITION BY desk ORDER BY score) AS standing FROM scored
  desks: >
    SELECT desk, min(score) AS cutoff, count(*) AS claims, count(*) FILTER (WHERE confirmed_fraud) AS frauds
    FROM ranked WHERE standing > 0.99 GROUP BY desk
  total: SELECT CAST(sum(frauds) AS BIGINT) AS n FROM desks
sinks:
  desks: {from: desks, order_by: [desk]}
