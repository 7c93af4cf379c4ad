# Version v flags the claims whose id leaves a remainder below v, and weighs them v. So every operator's rows differ
# between any two versions, and one claim that met a neighbour's rules changes the output. Every step is a sink.
name: overlap
inputs:
  claims: claims/
  policies: policies/
  gate: gate/{iteration}/
loop:
  iterations: 50
  in_flight: 3
state:
  rules:
    start: SELECT 0 AS rule_id, 'claim_id % 997 < 3' AS predicate, 3 AS weight, 0 AS chain
    next: >
      SELECT $iteration + 3, 'claim_id % 997 < ' || CAST($iteration + 3 AS VARCHAR), $iteration + 3,
             (r.chain * 31 + t.total) % 1000003
      FROM rules r CROSS JOIN total t
steps:
  flagged: >
    SELECT claim_id, policy_id, rule_score(rules) AS weight FROM claims WHERE rule_score(rules) > 0
  joined: >
    SELECT f.claim_id, p.holder_age, f.weight, r.weight AS weight_at_join
    FROM flagged f JOIN policies p ON p.policy_id = f.policy_id CROSS JOIN rules r
  grouped: >
    SELECT holder_age, min(weight) AS low, max(weight) AS high, sum(claim_id * weight_at_join) AS total
    FROM joined GROUP BY holder_age
  ranked: >
    SELECT g.*, r.weight AS weight_at_window, rank() OVER (ORDER BY g.total * r.weight) AS place
    FROM grouped g CROSS JOIN rules r
  total: SELECT sum(x) AS total FROM (SELECT total * place AS x FROM ranked UNION ALL SELECT x FROM gate) AS terms
sinks:
  flagged: {from: flagged}
  joined: {from: joined}
  grouped: {from: grouped}
  ranked: {from: ranked}
  total: {from: total}
---
data:
  claims/: SELECT i AS claim_id, i * 7919 % 20000 AS policy_id FROM range(200000) t(i)
  policies/: SELECT i AS policy_id, 18 + i * 31 % 67 AS holder_age FROM range(20000) t(i)
  gate/{iteration}/: SELECT 1 + i AS batch, i AS x FROM range(50) t(i)
