# The sink `everything` is cut into ranges. Nothing reads `notes`, so the claims are pinned by columns.
name: finished
inputs:
  claims: claims.parquet
  regions: regions.csv
loop: {iterations: 4, in_flight: 2}
state:
  thresholds:
    start: SELECT region, cutoff FROM regions
    next: SELECT region, cutoff + 3 FROM thresholds
  rules:
    start: SELECT 1 AS rule_id, 'cents > 900' AS predicate, 2 AS weight UNION ALL SELECT 2, 'provider = 3', 5
    next: SELECT rule_id, predicate, weight + 1 FROM rules
carry:
  history:
    key: [provider]
    start: SELECT DISTINCT provider, 0 AS seen FROM claims
    update: SELECT h.provider, h.seen + c.n FROM history h JOIN counts c ON c.provider = h.provider
steps:
  flagged: |
    SELECT c.claim_id, c.provider, c.day, c.paid, c.share, r.name, rule_score(rules) AS score, rules_hit(rules) AS hits
    FROM claims c JOIN thresholds t ON t.region = c.region JOIN regions r ON r.region = c.region
    WHERE c.cents > t.cutoff
  counts: SELECT provider, count(*) AS n FROM flagged GROUP BY provider
  all_claims: SELECT claim_id, cents + $iteration AS cents, provider, region FROM claims
  so_far: SELECT * FROM history
  none: SELECT claim_id FROM claims WHERE cents < 0
sinks:
  review_queue: {from: flagged, order_by: [claim_id]}
  everything: {from: all_claims, order_by: [claim_id]}
  so_far: {from: so_far}
  empty: {from: none}
