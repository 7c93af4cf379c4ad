# Hubs and authorities among policies and providers, in floats. Every worker has links to a great part of the providers.
name: hubs
inputs: {claims: claims/}
loop: {iterations: 30, in_flight: 2}

carry:
  authority:
    key: [provider_id]
    start: SELECT DISTINCT provider_id, CAST(1 AS DOUBLE) AS score FROM links
    update: SELECT provider_id, score FROM scaled

steps:
  links: SELECT DISTINCT policy_id, provider_id FROM claims
  hub: SELECT l.policy_id, avg(a.score) AS score FROM links l JOIN authority a USING (provider_id) GROUP BY l.policy_id
  endorsed: >
    SELECT l.provider_id, sum(h.score) AS score, max(h.score) AS best_hub
    FROM links l JOIN hub h USING (policy_id) GROUP BY l.provider_id
  scaled: SELECT provider_id, sqrt(score / best_hub) AS score FROM endorsed
  leaders: SELECT provider_id, score FROM scaled ORDER BY score DESC, provider_id LIMIT 20

sinks:
  leaders: {from: leaders}
