# A gamma regression of a claim's amount with a log link, by damped scoring steps. The claims most above their price are reviewed.
name: severity
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 40

state:
  model:
    start: SELECT 11.0 AS b0, 0.0 AS b_age, 0.0 AS b_prior, 0.0 AS b_items, 0.0 AS b_injury, 0.0 AS b_premium
    next: >
      SELECT m.b0 + 0.5 * s.d0, m.b_age + 0.5 * s.d_age, m.b_prior + 0.5 * s.d_prior, m.b_items + 0.5 * s.d_items,
             m.b_injury + 0.5 * s.d_injury, m.b_premium + 0.5 * s.d_premium
      FROM model m, scoring s

steps:
  design: >
    SELECT c.claim_id, c.amount_cents, (p.holder_age - 50) / 20.0 AS age, p.prior_claims - 1.0 AS prior,
           ln(c.line_items) - 1.0 AS items, CASE WHEN c.claim_type = 'injury' THEN 1.0 ELSE 0.0 END AS injury,
           ln(p.premium_cents / 100000.0) AS premium
    FROM claims c JOIN policies p USING (policy_id)
  priced: >
    SELECT d.*, amount_cents / exp(b0 + b_age * age + b_prior * prior + b_items * items + b_injury * injury + b_premium * premium) AS ratio
    FROM design d, model
  scoring: >
    SELECT avg(ratio - 1) AS d0, sum((ratio - 1) * age) / sum(age * age) AS d_age,
           sum((ratio - 1) * prior) / sum(prior * prior) AS d_prior, sum((ratio - 1) * items) / sum(items * items) AS d_items,
           sum((ratio - 1) * injury) / sum(injury) AS d_injury, sum((ratio - 1) * premium) / sum(premium * premium) AS d_premium,
           2 * avg(ratio - 1 - ln(ratio)) AS deviance
    FROM priced
  dearest: SELECT claim_id, amount_cents, ratio FROM priced WHERE $last ORDER BY ratio DESC, claim_id LIMIT 200

sinks:
  fit: {from: scoring}
  review_queue: {from: dearest, order_by: [claim_id]}
