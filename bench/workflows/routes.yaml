# Each large claim is paired with every later claim of its policy, and the pairs are counted by their two providers.
name: routes
inputs: {claims: claims/, providers: providers/}
loop: {iterations: 40, in_flight: 2}
state:
  bar:
    start: SELECT 150000 AS cents
    next: SELECT cents + 1000 FROM bar
steps:
  large: SELECT c.claim_id, c.policy_id, c.provider_id, c.day FROM claims c CROSS JOIN bar b WHERE c.amount_cents > b.cents
  pairs: >
    SELECT l.provider_id AS referrer, o.provider_id AS referred, o.amount_cents FROM large l JOIN claims o ON o.policy_id = l.policy_id AND o.day > l.day
  routes: SELECT referrer, referred, count(*) AS pairs, sum(amount_cents) AS cents FROM pairs GROUP BY referrer, referred
  busiest: >
    SELECT r.*, v.specialty FROM routes r JOIN providers v ON v.provider_id = r.referred
    WHERE r.referrer <> r.referred ORDER BY r.cents DESC, r.referrer, r.referred LIMIT 100
sinks:
  review_queue: {from: busiest, order_by: [referrer, referred]}
