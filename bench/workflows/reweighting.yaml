# A carried table that is rewritten in each iteration: every claim has a weight, which grows while its type's estimate misses it.
name: reweighting
inputs:
  claims: claims/
loop:
  iterations: 40
state:
  estimates:
    start: SELECT claim_type, avg(ln(amount_cents)) AS level FROM claims GROUP BY claim_type
    next: SELECT claim_type, sum(weight * amount) / sum(weight) FROM weighted GROUP BY claim_type
carry:
  weights:
    key: [claim_id]
    start: SELECT claim_id, CAST(1 AS DOUBLE) AS weight FROM claims
    update: SELECT claim_id, 0.9 * weight + 0.1 * abs(miss) FROM weighted
steps:
  weighted: >
    SELECT claim_id, claim_type, region, weight, ln(amount_cents) AS amount, ln(amount_cents) - level AS miss
    FROM claims JOIN weights USING (claim_id) JOIN estimates USING (claim_type)
  by_region: SELECT region, avg(weight) AS weight FROM weighted GROUP BY region
sinks:
  regions: {from: by_region, order_by: [region]}
