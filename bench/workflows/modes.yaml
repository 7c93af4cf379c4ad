# The amounts around which each type of claim bunches, by mean shift: each seed moves to the mean of the claims within a fifth of it.
name: modes
inputs:
  claims: claims/
loop:
  iterations: 25
state:
  seeds:
    start: |
      SELECT claim_type, value AS seed, 10000.0 * power(1.5, value) AS centre
      FROM (SELECT DISTINCT claim_type FROM claims) CROSS JOIN generate_series(0, 11)
    next: SELECT claim_type, seed, centre FROM shifted
steps:
  shifted: |
    SELECT s.claim_type, s.seed, avg(c.amount_cents) AS centre, count(*) AS claims, count(*) FILTER (WHERE c.confirmed_fraud) AS frauds
    FROM seeds s JOIN claims c ON c.claim_type = s.claim_type AND c.amount_cents BETWEEN s.centre * 0.8 AND s.centre * 1.2
    GROUP BY s.claim_type, s.seed
  found: SELECT claim_type, seed, round(centre, 2) AS centre, claims, frauds FROM shifted
sinks:
  report: {from: found, order_by: [claim_type, seed]}
