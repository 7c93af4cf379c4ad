# Every operator writes down the version that it was given, in a column named saw_*, so the output itself shows
# whether a row met one version all the way. Each version flags other claims than its neighbours, and the carried
# table counts its updates, so an update that is lost or applied twice shows too.
name: witness
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 300
  in_flight: 3
state:
  clock:
    start: SELECT 0 AS made_for, 1 AS chain
    next: SELECT $iteration + 3, (c.chain * 31 + t.cents) % 1000003 FROM clock c CROSS JOIN total t
  rules:
    start: SELECT 0 AS rule_id, 'claim_id % 7 = 0' AS predicate, 1 AS weight
    next: SELECT $iteration + 3, 'claim_id % 7 = ' || CAST($iteration % 7 AS VARCHAR), $iteration + 3
carry:
  ledger:
    key: [bucket]
    start: SELECT DISTINCT policy_id % 500 AS bucket, 1 AS updates, 0 AS cents FROM policies
    update: >
      SELECT l.bucket, l.updates + 1, l.cents + coalesce(b.cents, 0)
      FROM ledger l LEFT JOIN buckets b ON b.bucket = l.bucket
steps:
  scored: SELECT policy_id, amount_cents, rule_score(rules) AS score FROM claims
  by_policy: >
    SELECT s.policy_id, sum(s.amount_cents + c.chain) AS cents, min(s.score) AS low, max(s.score) AS high
    FROM scored s CROSS JOIN clock c WHERE s.score > 0 GROUP BY s.policy_id
  buckets: >
    SELECT (b.policy_id + p.holder_age) % 500 AS bucket, sum(b.cents) AS cents, min(b.low) AS low, max(b.high) AS high,
           max(c.made_for) AS joined_in
    FROM by_policy b JOIN policies p ON p.policy_id = b.policy_id CROSS JOIN clock c GROUP BY 1
  total: SELECT sum(cents) AS cents FROM buckets
  stamped: >
    SELECT b.bucket % 20 AS lane, sum(b.cents) AS cents, sum(l.cents) AS cents_so_far,
           min(b.low) AS saw_rules_low, max(b.high) AS saw_rules_high,
           min(b.joined_in) AS saw_join_low, max(b.joined_in) AS saw_join_high,
           min(l.updates) AS saw_carry_low, max(l.updates) AS saw_carry_high, max(c.made_for) AS saw_last_step
    FROM buckets b JOIN ledger l ON l.bucket = b.bucket CROSS JOIN clock c
    WHERE $iteration > 3 GROUP BY 1
sinks:
  stamps: {from: stamped, order_by: [lane]}
