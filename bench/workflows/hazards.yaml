# What makes a claim be reported sooner: Cox's proportional hazards, stratified by the type of claim, with Breslow's ties.
name: hazards
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 20
state:
  beta:
    start: SELECT 0.0 AS size, 0.0 AS age, 0.0 AS phone
    next: |
      SELECT b.size + g.size, b.age + g.age, b.phone + 2 * g.phone FROM beta b CROSS JOIN gradient g
steps:
  cases: |
    SELECT c.claim_type, least(c.report_delay_days, 30) AS t, c.report_delay_days <= 30 AS seen,
           ln(c.amount_cents) - 11 AS x1, (p.holder_age - 50) / 20.0 AS x2,
           CASE WHEN c.channel = 'phone' THEN 1.0 ELSE 0.0 END AS x3
    FROM claims c JOIN policies p USING (policy_id)
  scored: SELECT c.*, exp(b.size * x1 + b.age * x2 + b.phone * x3) AS r FROM cases c CROSS JOIN beta b
  at_risk: |
    SELECT seen, x1, x2, x3, r,
           sum(r) OVER w AS s0, sum(r * x1) OVER w AS s1, sum(r * x2) OVER w AS s2, sum(r * x3) OVER w AS s3
    FROM scored
    WINDOW w AS (PARTITION BY claim_type ORDER BY t DESC)
  gradient: |
    SELECT avg(x1 - s1 / s0) / 2 AS size, avg(x2 - s2 / s0) / 2 AS age, avg(x3 - s3 / s0) / 2 AS phone, avg(ln(r / s0)) AS fit
    FROM at_risk WHERE seen
  progress: |
    SELECT round(b.size, 6) AS size, round(b.age, 6) AS age, round(b.phone, 6) AS phone, round(g.fit, 6) AS fit
    FROM beta b CROSS JOIN gradient g
sinks:
  report: {from: progress}
