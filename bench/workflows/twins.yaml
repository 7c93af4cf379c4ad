# Duplicates. Two claims on one policy, a few days apart and of nearly one amount; and policies with none in an audit.
name: twins
inputs:
  claims: claims/
loop:
  iterations: 10
  in_flight: 2
state:
  slack:
    start: SELECT 2 AS days, 500 AS cents
    next: SELECT s.days + CASE WHEN t.pairs < 20000 THEN 1 ELSE 0 END, s.cents + 50 FROM slack s CROSS JOIN total t
steps:
  pairs: >
    SELECT a.claim_id, b.claim_id AS twin_id, a.policy_id, a.provider_id, a.amount_cents
    FROM claims a JOIN claims b ON b.policy_id = a.policy_id AND b.claim_type = a.claim_type AND b.claim_id > a.claim_id
    CROSS JOIN slack s WHERE abs(a.day - b.day) <= s.days AND abs(a.amount_cents - b.amount_cents) <= s.cents
  total: SELECT count(*) AS pairs FROM pairs
  fresh: >
    SELECT * FROM pairs p WHERE NOT EXISTS (SELECT 1 FROM claims c WHERE c.policy_id = p.policy_id AND c.confirmed_fraud IS NOT NULL)
sinks:
  review_queue: {from: fresh, order_by: [claim_id, twin_id]}
