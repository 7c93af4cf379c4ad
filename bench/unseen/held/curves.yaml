# An additive model of the log amount: one broken line over the holder's age and one over the delay. The knots' heights are rows of tables.
name: curves
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 30

state:
  by_age:
    start: SELECT value AS knot, 5.5 AS height FROM generate_series(0, 20)
    next: SELECT k.knot, height + 0.45 * coalesce(shift, 0) FROM by_age k LEFT JOIN age_shifts s ON s.knot = k.knot
  by_delay:
    start: SELECT value AS knot, 5.5 AS height FROM generate_series(0, 16)
    next: SELECT k.knot, height + 0.45 * coalesce(shift, 0) FROM by_delay k LEFT JOIN delay_shifts s ON s.knot = k.knot

steps:
  placed: >
    SELECT c.claim_id, ln(c.amount_cents * 1.0) AS y, p.holder_age // 5 AS age_knot, (p.holder_age % 5) / 5.0 AS age_part,
           least(c.report_delay_days, 60) // 4 AS delay_knot, (least(c.report_delay_days, 60) % 4) / 4.0 AS delay_part
    FROM claims c JOIN policies p USING (policy_id)
  residuals: >
    SELECT placed.*, y - (a0.height * (1 - age_part) + a1.height * age_part) - (d0.height * (1 - delay_part) + d1.height * delay_part) AS r
    FROM placed
    JOIN by_age a0 ON a0.knot = age_knot JOIN by_age a1 ON a1.knot = age_knot + 1
    JOIN by_delay d0 ON d0.knot = delay_knot JOIN by_delay d1 ON d1.knot = delay_knot + 1
  age_shifts: SELECT age_knot AS knot, sum(r * (1 - age_part)) / (10 + sum(1 - age_part)) AS shift FROM residuals GROUP BY age_knot
  delay_shifts: SELECT delay_knot AS knot, sum(r * (1 - delay_part)) / (10 + sum(1 - delay_part)) AS shift FROM residuals GROUP BY delay_knot
  quality: SELECT sqrt(avg(r * r)) AS rmse, avg(abs(r)) AS mae, 1 - var_pop(r) / var_pop(y) AS explained FROM residuals

sinks:
  quality: {from: quality}
