# Very few claims are above the ceiling. Each is compared with the other claims of its policy, and of its provider on that day.
name: needles
inputs: {claims: claims/, policies: policies/}
loop: {iterations: 100, in_flight: 2}
state:
  ceiling:
    start: SELECT 4000000 AS cents
    next: SELECT c.cents + CASE WHEN n.found > 1000 THEN 20000 ELSE -20000 END FROM ceiling c CROSS JOIN found n
steps:
  huge: SELECT c.claim_id, c.policy_id, c.provider_id, c.day, c.amount_cents FROM claims c CROSS JOIN ceiling t WHERE c.amount_cents > t.cents
  found: SELECT count(*) AS found FROM huge
  same_day: >
    SELECT h.claim_id, h.policy_id, count(*) AS neighbours, sum(o.amount_cents) AS cents
    FROM huge h JOIN claims o ON o.provider_id = h.provider_id AND o.day = h.day GROUP BY h.claim_id, h.policy_id
  with_policy: SELECT s.*, p.premium_cents FROM same_day s JOIN policies p ON p.policy_id = s.policy_id
sinks:
  review_queue: {from: with_policy, order_by: [claim_id]}
