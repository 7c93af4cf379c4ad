# A first reserve that suffices for nine claims in ten: quantile regression for each region, by subgradient steps on the pinball loss.
name: reserve
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 50

state:
  lines:
    start: SELECT region, avg(amount_cents) / 100 AS base, 0.0 AS per_item, 0.0 AS if_new FROM claims GROUP BY region
    next: >
      SELECT l.region, base + 6000 * g0 / sqrt($iteration), per_item + 300 * g1 / sqrt($iteration), if_new + 6000 * g2 / sqrt($iteration)
      FROM lines l JOIN pulls p ON p.region = l.region

steps:
  errors: >
    SELECT c.region, v.specialty, c.line_items - 3 AS items, CAST(v.years_licensed < 3 AS INTEGER) AS is_new,
           c.amount_cents / 100.0 - (base + per_item * (c.line_items - 3) + if_new * CAST(v.years_licensed < 3 AS INTEGER)) AS short
    FROM claims c LEFT JOIN providers v ON v.provider_id = c.provider_id JOIN lines l ON l.region = c.region
  signed: SELECT *, CASE WHEN short > 0 THEN 0.9 ELSE -0.1 END AS pull FROM errors
  pulls: >
    SELECT region, avg(pull) AS g0, avg(pull * items) AS g1, coalesce(avg(pull * is_new), 0) AS g2, avg(pull * short) AS loss
    FROM signed GROUP BY region
  coverage: >
    SELECT specialty, sum(CASE WHEN short <= 0 THEN 1 ELSE 0 END) * 1.0 / count(*) AS covered, max(short) AS worst FROM errors GROUP BY specialty

sinks:
  losses: {from: pulls, order_by: [region]}
  coverage: {from: coverage, order_by: [specialty]}
