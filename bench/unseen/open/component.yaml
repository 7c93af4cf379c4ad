# The first principal component of five standardised features, by power iteration, and how far each region's claims lie from it.
name: component
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 50

state:
  axis:
    start: SELECT 0.6 AS a, 0.4 AS b, 0.4 AS c, 0.4 AS d, 0.4 AS e
    next: >
      SELECT a / size, b / size, c / size, d / size, e / size
      FROM (SELECT *, sqrt(a * a + b * b + c * c + d * d + e * e) AS size FROM pulled) p

steps:
  raw: >
    SELECT region, ln(amount_cents) AS amount, sqrt(report_delay_days) AS delay, line_items, tenure_days, prior_claims
    FROM claims JOIN policies USING (policy_id)
  scales: >
    SELECT avg(amount) AS m1, stddev(amount) AS s1, avg(delay) AS m2, stddev(delay) AS s2, avg(line_items) AS m3, stddev(line_items) AS s3,
           avg(tenure_days) AS m4, stddev(tenure_days) AS s4, avg(prior_claims) AS m5, stddev(prior_claims) AS s5
    FROM raw
  standard: >
    SELECT region, (amount - m1) / s1 AS z1, (delay - m2) / s2 AS z2, (line_items - m3) / s3 AS z3,
           (tenure_days - m4) / s4 AS z4, (prior_claims - m5) / s5 AS z5
    FROM raw, scales
  projected: SELECT s.*, a * z1 + b * z2 + c * z3 + d * z4 + e * z5 AS t FROM standard s, axis
  pulled: SELECT avg(t * z1) AS a, avg(t * z2) AS b, avg(t * z3) AS c, avg(t * z4) AS d, avg(t * z5) AS e FROM projected
  misfit: >
    SELECT region, avg(z1 * z1 + z2 * z2 + z3 * z3 + z4 * z4 + z5 * z5 - t * t) AS unexplained,
           count(*) FILTER (WHERE abs(t) > 3) AS extreme
    FROM projected GROUP BY region

sinks:
  regions: {from: misfit, order_by: [region]}
