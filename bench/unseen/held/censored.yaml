# What would claims cost without the policy's limit? A Tobit model for each type of claim, by EM: capped amounts are imputed in each round.
name: censored
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 30

state:
  laws:
    start: SELECT DISTINCT claim_type, 11.0 AS mu, 1.0 AS sigma FROM claims
    next: SELECT claim_type, mu, sqrt(second - mu * mu) FROM moments

steps:
  paid: >
    SELECT c.claim_type, c.region, c.amount_cents >= 2 * p.premium_cents AS capped, ln(least(c.amount_cents, 2 * p.premium_cents) * 1.0) AS y
    FROM claims c JOIN policies p ON p.policy_id = c.policy_id
  imputed: >
    WITH standard AS (SELECT paid.*, mu, sigma, (y - mu) / sigma AS a FROM paid JOIN laws USING (claim_type)),
         mills AS (SELECT *, 0.39894228 * exp(-a * a / 2) * (1 + exp(1.5976 * a + 0.070566 * power(a, 3))) AS hazard FROM standard)
    SELECT claim_type, region, capped, y,
           CASE WHEN capped THEN mu + sigma * least(hazard, abs(a) + 1) ELSE y END AS e1,
           CASE WHEN capped THEN mu * mu + sigma * sigma + sigma * (y + mu) * least(hazard, abs(a) + 1) ELSE y * y END AS e2
    FROM mills
  moments: SELECT claim_type, avg(e1) AS mu, avg(e2) AS second, count(*) FILTER (WHERE capped) AS at_limit FROM imputed GROUP BY claim_type
  uncovered: SELECT region, round(sum(exp(e1) - exp(y)) / 100) AS dollars FROM imputed WHERE capped GROUP BY region

sinks:
  fit: {from: moments, order_by: [claim_type]}
  gaps: {from: uncovered, order_by: [region]}
