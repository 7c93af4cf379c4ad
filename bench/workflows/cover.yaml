# Whom to audit so as to see the most policies: greedy maximum coverage, one provider of each specialty a round.
name: cover
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 30
state:
  chosen:
    start: SELECT provider_id FROM providers WHERE false
    next: SELECT provider_id FROM chosen UNION ALL SELECT provider_id FROM picks
steps:
  covered: SELECT DISTINCT policy_id FROM claims WHERE provider_id IN (SELECT provider_id FROM chosen) AND amount_cents > 50000
  gains: |
    SELECT provider_id, count(DISTINCT policy_id) AS policies, sum(amount_cents) AS cents
    FROM claims
    WHERE amount_cents > 50000 AND policy_id NOT IN (SELECT policy_id FROM covered)
    GROUP BY provider_id
  picks: |
    SELECT v.specialty, g.provider_id, g.policies, g.cents
    FROM gains g JOIN providers v USING (provider_id)
    QUALIFY row_number() OVER (PARTITION BY v.specialty ORDER BY g.policies DESC, g.provider_id) = 1
sinks:
  report: {from: picks, order_by: [specialty]}
