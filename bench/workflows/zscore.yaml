# Floats, by peer group: a winsorised mean and deviation for each (claim_type, region).
name: zscore
inputs: {claims: claims/, policies: policies/}
loop: {iterations: 30, in_flight: 2}
state:
  norms:
    start: SELECT DISTINCT claim_type, region, 11.0 AS mu, 1.0 AS sigma FROM claims
    next: SELECT claim_type, region, round(mu, 5), round(sqrt(greatest(0.01, m2 - mu * mu)), 5) FROM moments
steps:
  z: >
    SELECT c.claim_id, c.policy_id, c.provider_id, c.claim_type, c.region, ln(1.0 + c.amount_cents) AS x, n.mu, n.sigma,
           (ln(1.0 + c.amount_cents) - n.mu) / n.sigma AS z
    FROM claims c JOIN norms n ON n.claim_type = c.claim_type AND n.region = c.region
  clipped: SELECT *, least(mu + 2.5 * sigma, greatest(mu - 2.5 * sigma, x)) AS y, 1.0 / (1.0 + exp(-3.0 * (z - 2.0))) AS p FROM z
  moments: SELECT claim_type, region, avg(y) AS mu, avg(y * y) AS m2 FROM clipped GROUP BY claim_type, region
  by_policy: SELECT policy_id, sum(p) AS risk, max(z) AS worst, count(*) AS n FROM clipped GROUP BY policy_id
  top: >
    SELECT b.policy_id, round(b.risk / sqrt(b.n), 6) AS risk, p.holder_age FROM by_policy b JOIN policies p ON p.policy_id = b.policy_id
    WHERE p.prior_claims > 0 ORDER BY 2 DESC, 1 LIMIT 300
sinks:
  review_queue: {from: top, order_by: [policy_id]}
