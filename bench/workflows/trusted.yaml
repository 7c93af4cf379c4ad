# Policies that pass three tests of good standing are trusted, and nearly all are. Their visits are totalled by provider.
name: trusted
inputs: {claims: claims/, policies: policies/}
loop: {iterations: 60, in_flight: 2}
state:
  tests:
    start: SELECT 10 AS tenure, 6 AS priors
    next: SELECT tenure + 1, priors FROM tests
steps:
  good: SELECT p.policy_id, p.premium_cents FROM policies p CROSS JOIN tests t WHERE p.tenure_days > t.tenure AND p.prior_claims < t.priors
  theirs: SELECT c.provider_id, c.day, c.amount_cents, g.premium_cents FROM claims c JOIN good g ON g.policy_id = c.policy_id
  provider_days: SELECT provider_id, day, count(*) AS claims, sum(amount_cents) AS cents, sum(premium_cents) AS premiums FROM theirs GROUP BY provider_id, day
  losses: SELECT provider_id, day, cents FROM provider_days WHERE claims >= 10 AND cents > 5 * premiums
sinks:
  review_queue: {from: losses, order_by: [provider_id, day]}
