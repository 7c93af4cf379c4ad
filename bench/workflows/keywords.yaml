# String work. Rules look for phrases in the notes, and are weighed by the audits.
name: keywords
inputs:
  claims: claims/
loop:
  iterations: 20
  in_flight: 1
state:
  rules:
    start: >
      SELECT * FROM (VALUES (1, 'notes LIKE ''%no witnesses%''', 30), (2, 'lower(notes) LIKE ''%cash%''', 30),
        (3, 'notes LIKE ''%night%'' AND amount_cents > 100000', 30), (4, 'length(notes) < 150', 10),
        (5, 'substr(diagnosis_code, 1, 1) IN (''S'', ''T'')', 20), (6, 'strpos(notes, ''lawyer'') > 0', 25),
        (7, 'report_delay_days > 30', 40)) AS r(rule_id, predicate, weight)
    next: >
      SELECT r.rule_id, r.predicate, (r.weight + coalesce(1000 * h.frauds // h.hits, 0)) // 2
      FROM rules r LEFT JOIN record h ON h.rule_id = r.rule_id
steps:
  scored: SELECT claim_id, region, amount_cents, rule_score(rules) AS score FROM claims
  hits: SELECT unnest(rules_hit(rules)) AS rule_id, confirmed_fraud FROM claims WHERE confirmed_fraud IS NOT NULL
  record: SELECT rule_id, count(*) AS hits, count(*) FILTER (WHERE confirmed_fraud) AS frauds FROM hits GROUP BY rule_id
  worst: SELECT * FROM scored ORDER BY score DESC, amount_cents DESC, claim_id LIMIT 500
sinks:
  review_queue: {from: worst, order_by: [claim_id]}
