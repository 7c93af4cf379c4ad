# A claim is reviewed once: the queue skips those that a growing carried table has. Subqueries and a running sum cut it to a budget.
name: backlog
inputs: {claims: claims/, policies: policies/}
loop: {iterations: 30, in_flight: 2}
state:
  plan:
    start: SELECT 500000 AS floor_cents, CAST(40000000 AS BIGINT) AS budget
    next: SELECT floor_cents - 5000, budget FROM plan
carry:
  reviewed:
    key: [claim_id]
    start: SELECT claim_id, 0 AS round_no FROM claims WHERE false
    update: SELECT claim_id, $iteration FROM chosen
steps:
  waiting: >
    SELECT claim_id, policy_id, provider_id, region, amount_cents, notes FROM claims c
    WHERE claim_id NOT IN (SELECT claim_id FROM reviewed) AND amount_cents > (SELECT floor_cents FROM plan) // 2
  peers: >
    SELECT o.* FROM waiting o WHERE o.amount_cents > 1.5 * (SELECT avg(amount_cents) FROM waiting p WHERE p.provider_id = o.provider_id)
  running: SELECT *, sum(amount_cents) OVER (PARTITION BY region ORDER BY amount_cents DESC, claim_id) AS spent FROM peers
  chosen: SELECT r.claim_id, r.region, r.amount_cents, r.notes FROM running r, plan WHERE r.spent <= plan.budget
sinks:
  review_queue: {from: chosen, order_by: [region, claim_id]}
