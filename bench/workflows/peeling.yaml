# The dense core of the graph of policies and providers: both leave once too few of their partners are left.
name: peeling
inputs: {claims: claims/}
loop: {iterations: 40}
carry:
  live_policies:
    key: [policy_id]
    start: SELECT DISTINCT policy_id FROM claims
    delete: SELECT policy_id FROM policy_degrees WHERE partners < 4
  live_providers:
    key: [provider_id]
    start: SELECT DISTINCT provider_id FROM claims
    delete: SELECT provider_id FROM provider_degrees WHERE partners < 300 + $iteration
steps:
  links: SELECT policy_id, provider_id, sum(amount_cents) AS cents FROM claims GROUP BY policy_id, provider_id
  core: SELECT * FROM links JOIN live_policies USING (policy_id) JOIN live_providers USING (provider_id)
  policy_degrees: SELECT policy_id, count(*) AS partners FROM core GROUP BY policy_id
  provider_degrees: SELECT provider_id, count(*) AS partners, sum(cents) AS cents FROM core GROUP BY provider_id
  size: SELECT count(*) AS providers, sum(partners) AS links, sum(cents) AS cents FROM provider_degrees
sinks:
  report: {from: size}
