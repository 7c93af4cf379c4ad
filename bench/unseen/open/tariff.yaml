# A multiplicative tariff by minimum bias: relativities for type, specialty and region, with large claims capped at five times their price.
name: tariff
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 40

state:
  types:
    start: SELECT DISTINCT claim_type, 1.0 AS relativity FROM claims
    next: SELECT claim_type, relativity * power(balance, 0.4) FROM types JOIN by_type USING (claim_type)
  specialties:
    start: SELECT DISTINCT specialty, 1.0 AS relativity FROM providers
    next: SELECT specialty, relativity * power(balance, 0.4) FROM specialties JOIN by_specialty USING (specialty)
  regions:
    start: SELECT DISTINCT region, 1.0 AS relativity FROM claims
    next: SELECT region, relativity * power(balance, 0.4) FROM regions JOIN by_region USING (region)

steps:
  priced: >
    SELECT c.claim_type, v.specialty, c.region, c.amount_cents, p.premium_cents * t.relativity * s.relativity * r.relativity AS price
    FROM claims c
    JOIN policies p ON p.policy_id = c.policy_id
    JOIN providers v ON v.provider_id = c.provider_id
    JOIN types t ON t.claim_type = c.claim_type
    JOIN specialties s ON s.specialty = v.specialty
    JOIN regions r ON r.region = c.region
  capped: SELECT *, least(amount_cents, 5 * price) AS loss FROM priced
  by_type: SELECT claim_type, sum(loss) / sum(price) AS balance, sum(amount_cents - loss) AS excess FROM capped GROUP BY claim_type
  by_specialty: SELECT specialty, sum(loss) / sum(price) AS balance FROM capped GROUP BY specialty
  by_region: SELECT region, sum(loss) / sum(price) AS balance FROM capped GROUP BY region

sinks:
  balances: {from: by_type, order_by: [claim_type]}
