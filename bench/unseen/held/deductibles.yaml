# Which deductible for each band of age brings the loss ratio to its target? Each policy also has a yearly ceiling on what its holder pays.
name: deductibles
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 20

state:
  terms:
    start: SELECT DISTINCT holder_age // 10 AS decade, 25000.0 AS deductible FROM policies
    next: SELECT t.decade, deductible * power(insured_share / 0.7, 3) FROM terms t JOIN outcome o ON o.decade = t.decade

steps:
  shared: >
    SELECT c.policy_id, t.decade, p.premium_cents, c.amount_cents,
           least(c.amount_cents, deductible) + 0.1 * greatest(c.amount_cents - deductible, 0) AS own
    FROM claims c JOIN policies p ON p.policy_id = c.policy_id JOIN terms t ON t.decade = p.holder_age // 10
    WHERE c.confirmed_fraud IS NOT TRUE
  households: >
    SELECT policy_id, decade, sum(amount_cents) AS billed, least(sum(own), 6 * max(premium_cents)) AS own, sum(own) > 6 * max(premium_cents) AS at_ceiling
    FROM shared GROUP BY policy_id, decade
  outcome: >
    SELECT decade, 1 - sum(own) / sum(billed) AS insured_share, count(*) FILTER (WHERE at_ceiling) AS at_ceiling, stddev(own) AS spread
    FROM households GROUP BY decade

sinks:
  outcome: {from: outcome, order_by: [decade]}
