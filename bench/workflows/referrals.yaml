# Personalised PageRank over providers that share patients, seeded by sanctions and by confirmed frauds.
name: referrals
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 50
  in_flight: 2
  until: SELECT residual = 0 FROM progress
state:
  progress:
    start: SELECT 1.0 AS residual, 0.0 AS bar
    next: SELECT residual, bar FROM summary
carry:
  ranks:
    key: [provider_id]
    start: SELECT provider_id, seed AS score FROM seeds
    update: SELECT provider_id, score FROM reranked
steps:
  visits: |
    SELECT DISTINCT policy_id, provider_id FROM claims WHERE amount_cents >= 100000
  shared_patients: |
    SELECT a.provider_id AS src, b.provider_id AS dst, count(*) AS patients
    FROM visits a JOIN visits b ON a.policy_id = b.policy_id AND a.provider_id <> b.provider_id
    WHERE a.policy_id IN (SELECT policy_id FROM visits GROUP BY policy_id HAVING count(*) BETWEEN 2 AND 12)
    GROUP BY a.provider_id, b.provider_id
  edges: |
    SELECT src, dst, CAST(patients AS DOUBLE) / sum(patients) OVER (PARTITION BY src) AS share FROM shared_patients
  seeds: |
    WITH audit AS (
      SELECT provider_id, avg(CASE WHEN confirmed_fraud THEN 1.0 ELSE 0.0 END) AS fraud_rate
      FROM claims WHERE confirmed_fraud IS NOT NULL GROUP BY provider_id
    )
    SELECT p.provider_id, (CASE WHEN p.sanctioned THEN 1.0 ELSE 0.0 END) + coalesce(a.fraud_rate, 0.0) AS seed
    FROM providers p LEFT JOIN audit a ON a.provider_id = p.provider_id
  inflow: |
    SELECT e.src AS provider_id, sum(r.score * e.share) AS mass
    FROM edges e JOIN ranks r ON r.provider_id = e.dst
    GROUP BY e.src
  reranked: |
    SELECT s.provider_id, 0.15 * s.seed + 0.85 * coalesce(i.mass, 0.0) AS score, r.score AS previous
    FROM seeds s JOIN ranks r ON r.provider_id = s.provider_id LEFT JOIN inflow i ON i.provider_id = s.provider_id
  summary: |
    SELECT round(max(abs(score - previous)), 10) AS residual,
           avg(score) + 3 * sqrt(avg(score * score) - avg(score) * avg(score)) AS bar
    FROM reranked
  exposed: |
    SELECT c.claim_id, c.provider_id, c.amount_cents, r.score,
           r.score * log10(c.amount_cents) * (1 + c.line_items / 10.0) AS priority
    FROM claims c JOIN reranked r ON r.provider_id = c.provider_id
    WHERE r.score > (SELECT bar FROM progress) AND c.confirmed_fraud IS NULL
  queue: |
    SELECT claim_id, provider_id, amount_cents, score, priority FROM exposed ORDER BY priority DESC, claim_id LIMIT 500
sinks:
  review_queue: {from: queue, order_by: [claim_id]}
