# A carried table that grows, and that every claim is looked up in: suspicion spreads from a few policies by way of the providers that they use.
name: contagion
inputs:
  claims: claims/
loop:
  iterations: 40
state:
  bar:
    start: SELECT 2000000 AS cents
    next: SELECT cents * 93 // 100 FROM bar
carry:
  suspects:
    key: [policy_id]
    start: SELECT DISTINCT policy_id, 0 AS since FROM claims WHERE confirmed_fraud
    update: >
      SELECT DISTINCT policy_id, $iteration FROM marked JOIN tainted USING (provider_id), bar
      WHERE since IS NULL AND amount_cents > cents
steps:
  marked: SELECT c.policy_id, c.provider_id, c.amount_cents, s.since FROM claims c LEFT JOIN suspects s USING (policy_id)
  tainted: SELECT provider_id FROM marked GROUP BY provider_id HAVING count(since) * 100 > count(*)
  sizes: SELECT since, count(*) AS policies FROM suspects GROUP BY since
sinks:
  sizes: {from: sizes, order_by: [since]}
