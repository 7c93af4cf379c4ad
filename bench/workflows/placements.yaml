# Gives each policy a home provider by deferred acceptance: a policy asks the provider it has spent most with
# that has not turned it down, and a provider holds the asks of the longest tenure, up to its capacity.
name: placements
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 20
carry:
  refused:
    key: [policy_id, provider_id]
    start: SELECT policy_id, provider_id FROM claims WHERE false
    update: SELECT policy_id, provider_id FROM ranked WHERE place > capacity
steps:
  wishes: SELECT policy_id, provider_id, sum(amount_cents) AS spent FROM claims GROUP BY policy_id, provider_id
  asks: |
    SELECT w.policy_id, w.provider_id, w.spent
    FROM wishes w
    WHERE NOT EXISTS (SELECT 1 FROM refused r WHERE r.policy_id = w.policy_id AND r.provider_id = w.provider_id)
    QUALIFY row_number() OVER (PARTITION BY w.policy_id ORDER BY w.spent DESC, w.provider_id) = 1
  ranked: |
    SELECT a.policy_id, a.provider_id, a.spent, v.specialty, 80 + 2 * v.years_licensed AS capacity,
           row_number() OVER (PARTITION BY a.provider_id ORDER BY p.tenure_days DESC, a.policy_id) AS place
    FROM asks a JOIN policies p USING (policy_id) JOIN providers v USING (provider_id)
  summary: |
    SELECT specialty, count(*) AS asks, sum(CASE WHEN place <= capacity THEN 1 ELSE 0 END) AS held, sum(spent) AS spent
    FROM ranked GROUP BY specialty
sinks:
  report: {from: summary, order_by: [specialty]}
