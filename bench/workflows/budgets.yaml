# Each desk works down its claims until its budget is spent, and a third of the claims share one desk.
name: budgets
inputs: {claims: claims/}
loop: {iterations: 10}
state:
  weights:
    start: SELECT 5 AS per_day, 20 AS per_item
    next: SELECT w.per_day + t.n % 3, w.per_item + t.n % 2 FROM weights w CROSS JOIN total t
steps:
  scored: >
    SELECT c.claim_id, CASE WHEN c.claim_id % 3 = 0 THEN -1 ELSE c.region END AS desk, c.amount_cents,
           c.amount_cents // 10 + 100 * (w.per_day * c.report_delay_days + w.per_item * c.line_items) AS score
    FROM claims c CROSS JOIN weights w
  queued: >
    SELECT desk, sum(amount_cents) OVER w AS spent, lag(score) OVER w - score AS gap, dense_rank() OVER w AS level
    FROM scored WINDOW w AS (PARTITION BY desk ORDER BY score DESC, claim_id)
  desks: >
    SELECT desk, count(*) FILTER (WHERE spent <= 2000000000) AS reviewed, max(gap) AS widest_gap, max(level) AS levels
    FROM queued GROUP BY desk
  total: SELECT CAST(sum(reviewed) AS BIGINT) AS n FROM desks
sinks:
  desks: {from: desks, order_by: [desk]}
