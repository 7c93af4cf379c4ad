# Windows over all claims. A claim is suspect if it follows the policy's last one closely and is far above its running average.
name: velocity
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 20
  in_flight: 2
state:
  limits:
    start: SELECT DISTINCT claim_type, 3 AS days, 300 AS percent, 10000 AS floor_cents FROM claims
    next: >
      SELECT l.claim_type, l.days, l.percent + coalesce(greatest(-20, least(20, t.flagged * 4000 // t.claims - 20)), 0), l.floor_cents + 200
      FROM limits l LEFT JOIN type_load t ON t.claim_type = l.claim_type
steps:
  material: >
    SELECT c.claim_id, c.policy_id, c.region, c.day, c.claim_type, c.amount_cents, l.days, l.percent
    FROM claims c JOIN limits l ON l.claim_type = c.claim_type WHERE c.amount_cents >= l.floor_cents
  history: >
    SELECT *, day - lag(day) OVER (PARTITION BY policy_id ORDER BY day, claim_id) AS gap,
           avg(amount_cents) OVER (PARTITION BY policy_id ORDER BY day, claim_id ROWS BETWEEN 5 PRECEDING AND 1 PRECEDING) AS usual
    FROM material
  judged: SELECT *, coalesce(gap <= days AND amount_cents * 100 > usual * percent, false) AS is_flagged FROM history
  type_load: SELECT claim_type, count(*) AS claims, count(*) FILTER (WHERE is_flagged) AS flagged FROM judged GROUP BY claim_type
  flagged: >
    SELECT j.claim_id, j.policy_id, j.region, j.gap, j.amount_cents, p.holder_age
    FROM judged j JOIN policies p ON p.policy_id = j.policy_id WHERE j.is_flagged
sinks:
  review_queue: {from: flagged, order_by: [claim_id]}
