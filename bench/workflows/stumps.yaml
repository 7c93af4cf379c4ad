# Gradient boosting. Each round fits one stump to the residuals of the audited claims, and adds it to the model.
name: stumps
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 60
state:
  model:
    start: SELECT 0 AS rule_id, 'amount_cents >= 0' AS predicate, -4.0 AS weight
    next: |
      SELECT rule_id, predicate, weight FROM model
      UNION ALL
      SELECT $iteration, feature || side || CAST(split AS VARCHAR), round(0.3 * step, 4) FROM best_stump
  candidates:
    start: |
      SELECT f.feature, f.unit * k.n AS split
      FROM (VALUES ('amount_cents', 50000), ('report_delay_days', 6), ('line_items', 2), ('tenure_days', 60),
                   ('years_licensed', 2)) AS f(feature, unit)
      CROSS JOIN (VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10)) AS k(n)
steps:
  features: |
    SELECT c.claim_id, c.region, c.amount_cents, c.report_delay_days, c.line_items, c.confirmed_fraud,
           p.tenure_days, v.years_licensed
    FROM claims AS c
    INNER JOIN policies AS p USING (policy_id)
    INNER JOIN providers AS v USING (provider_id)
  predicted: |
    SELECT *, 1.0 / (1.0 + exp(-rule_score(model))) AS p_fraud FROM features
  residuals: |
    SELECT amount_cents, report_delay_days, line_items, tenure_days, years_licensed,
           CAST(confirmed_fraud AS INT) - p_fraud AS gradient, p_fraud * (1 - p_fraud) AS hessian
    FROM predicted WHERE confirmed_fraud IS NOT NULL
  melted: |
    SELECT 'amount_cents' AS feature, amount_cents // 50000 * 50000 AS bin, gradient, hessian FROM residuals
    UNION ALL SELECT 'report_delay_days', report_delay_days // 6 * 6, gradient, hessian FROM residuals
    UNION ALL SELECT 'line_items', line_items // 2 * 2, gradient, hessian FROM residuals
    UNION ALL SELECT 'tenure_days', tenure_days // 60 * 60, gradient, hessian FROM residuals
    UNION ALL SELECT 'years_licensed', years_licensed // 2 * 2, gradient, hessian FROM residuals
  histogram: |
    SELECT feature, bin, sum(gradient) AS g, sum(hessian) AS h FROM melted GROUP BY 1, 2
  halves: |
    SELECT c.feature, c.split, CASE WHEN h.bin >= c.split THEN ' >= ' ELSE ' < ' END AS side, sum(h.g) AS g, sum(h.h) AS h
    FROM candidates c JOIN histogram h ON h.feature = c.feature
    GROUP BY 1, 2, 3
  best_stump: |
    SELECT feature, split, side, greatest(-3.0, least(3.0, g / (h + 10))) AS step
    FROM halves ORDER BY round(g * g / (h + 10), 4) DESC, feature, split, side LIMIT 1
  loss: |
    SELECT count(*) AS claims, avg(p_fraud) AS mean_p, sum(p_fraud * amount_cents) / 100 AS expected_loss FROM predicted
  worst: |
    SELECT claim_id, region, round(p_fraud, 6) AS p_fraud, amount_cents
    FROM predicted WHERE confirmed_fraud IS NULL
    ORDER BY round(p_fraud * amount_cents) DESC, claim_id LIMIT 200
sinks:
  review_queue: {from: worst, order_by: [claim_id]}
  training_log: {from: loss}
