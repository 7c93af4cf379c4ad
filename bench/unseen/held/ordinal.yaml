# Is a claim reported at once, within a fortnight, or late? A proportional-odds model, by gradient ascent with momentum.
name: ordinal
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 40

state:
  model:
    start: SELECT -0.5 AS soon, 1.5 AS late, 0.0 AS b_size, 0.0 AS b_age, 0.0 AS b_web, 0.0 AS push
    next: >
      SELECT soon + g_soon, late + g_late, b_size + 0.5 * push + 0.5 * g_size, b_age + g_age, b_web + g_web, 0.5 * push + 0.5 * g_size
      FROM model, slopes

steps:
  features: >
    SELECT c.region, ln(c.amount_cents / 100000.0) AS size, (p.holder_age - 50) / 20.0 AS age,
           CASE WHEN c.channel = 'web' THEN 1.0 ELSE 0.0 END AS web,
           CASE WHEN c.report_delay_days <= 2 THEN 0 WHEN c.report_delay_days <= 14 THEN 1 ELSE 2 END AS grade
    FROM claims c JOIN policies p USING (policy_id)
  odds: >
    SELECT f.*,
           CASE grade WHEN 0 THEN 0.0 ELSE 1 / (1 + exp(b_size * size + b_age * age + b_web * web - CASE grade WHEN 1 THEN soon ELSE late END)) END AS below,
           CASE grade WHEN 2 THEN 1.0 ELSE 1 / (1 + exp(b_size * size + b_age * age + b_web * web - CASE grade WHEN 0 THEN soon ELSE late END)) END AS upto
    FROM features f CROSS JOIN model
  slopes: >
    SELECT avg((upto + below - 1) * size) AS g_size, avg((upto + below - 1) * age) AS g_age, avg((upto + below - 1) * web) AS g_web,
           avg(CASE grade WHEN 0 THEN 1 - upto WHEN 1 THEN -below * (1 - below) / (upto - below) ELSE 0 END) AS g_soon,
           avg(CASE grade WHEN 2 THEN -below WHEN 1 THEN upto * (1 - upto) / (upto - below) ELSE 0 END) AS g_late,
           avg(ln(upto - below)) AS log_likelihood
    FROM odds
  misfit: SELECT region, avg(upto + below - 1) AS lateness FROM odds WHERE $last GROUP BY region

sinks:
  progress: {from: slopes}
  regions: {from: misfit, order_by: [region]}
