# Each iteration keeps every worker busy with its shards of a prepared join, so a slow one is worth moving them from.
# A shard that is scored twice or not at all, or that loses its part of the carried table, changes the sums.
name: heavy
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 200
  in_flight: 2
state:
  clock:
    start: SELECT 0 AS made_for, 1 AS chain
    next: SELECT $iteration + 2, (c.chain * 31 + t.cents) % 1000003 FROM clock c CROSS JOIN total t
carry:
  ledger:
    key: [policy_id]
    start: SELECT policy_id, 0 AS cents FROM policies WHERE policy_id % 50 = 0
    update: SELECT policy_id, l.cents + b.cents FROM ledger l JOIN by_policy b USING (policy_id)
steps:
  joined: SELECT c.claim_id, policy_id, c.amount_cents + p.premium_cents AS cents FROM claims c JOIN policies p USING (policy_id)
  by_policy: >
    SELECT policy_id, sum(cents) AS cents, max(made_for) AS made_for
    FROM joined CROSS JOIN clock
    WHERE CASE WHEN (claim_id + chain) % 8 = 0 THEN md5(CAST(claim_id + chain AS VARCHAR)) < '8' END GROUP BY policy_id
  total: SELECT sum(cents) AS cents FROM by_policy
  lanes: >
    SELECT policy_id % 7 AS lane, sum(b.cents) AS cents, sum(l.cents) AS cents_so_far, min(b.made_for) AS saw_low
    FROM by_policy b LEFT JOIN ledger l USING (policy_id) WHERE $iteration > 2 GROUP BY 1
sinks:
  lanes: {from: lanes, order_by: [lane]}
