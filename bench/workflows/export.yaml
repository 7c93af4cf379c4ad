# A large sink: about one claim in thirty goes out in every iteration, with text.
name: export
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 20
  in_flight: 3
state:
  cutoffs:
    start: SELECT DISTINCT region, 300000 AS cents FROM claims
    next: >
      SELECT c.region, c.cents + CASE WHEN l.flagged * 30 > l.claims THEN 4000 ELSE -4000 END
      FROM cutoffs c JOIN load l ON l.region = c.region
steps:
  judged: >
    SELECT c.*, p.premium_cents, c.amount_cents > t.cents AS is_flagged
    FROM claims c JOIN policies p ON p.policy_id = c.policy_id JOIN cutoffs t ON t.region = c.region
  load: SELECT region, count(*) AS claims, count(*) FILTER (WHERE is_flagged) AS flagged FROM judged GROUP BY region
  flagged: >
    SELECT claim_id, policy_id, region, claim_type, diagnosis_code, amount_cents, amount_cents / (1.0 + premium_cents) AS ratio,
           channel || ':' || CAST(provider_id AS VARCHAR) AS source
    FROM judged WHERE is_flagged
sinks:
  review_queue: {from: flagged, order_by: [region, claim_id]}
