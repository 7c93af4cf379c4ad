# A large rule set that keeps changing. It starts with 96 rules. Each iteration retires the three that did worst on
# the audited claims, and writes three new ones from the frauds that it missed, on other columns than the old rules.
name: rulebook
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 40
  in_flight: 2

state:
  rules:
    start: >
      SELECT t.n * 12 + s.n AS rule_id, 'claim_type = ''' || t.claim_type || ''' AND ' || s.symptom AS predicate, 40 AS weight
      FROM (VALUES (0, 'collision'), (1, 'glass'), (2, 'injury'), (3, 'theft'),
                   (4, 'water'), (5, 'fire'), (6, 'dental'), (7, 'liability')) AS t(n, claim_type)
      CROSS JOIN (VALUES
        (0, 'amount_cents > 300000'), (1, 'amount_cents > 600000'), (2, 'report_delay_days > 25'),
        (3, 'report_delay_days > 50'), (4, 'line_items > 10'), (5, 'tenure_days < 120'),
        (6, 'prior_claims >= 5'), (7, 'sanctioned'), (8, 'amount_cents > 5 * premium_cents'),
        (9, 'years_licensed < 8 AND line_items > 6'), (10, 'holder_age BETWEEN 18 AND 21'),
        (11, 'channel IN (''phone'', ''agent'') AND diagnosis_code LIKE ''K%''')
      ) AS s(n, symptom)
    next: >
      SELECT rule_id, predicate, weight FROM (
        SELECT r.rule_id, r.predicate,
               (3 * r.weight + coalesce(300 * e.frauds // (e.hits + 5), r.weight)) // 4 AS weight,
               row_number() OVER (ORDER BY r.weight, r.rule_id) AS weakness
        FROM rules r LEFT JOIN rule_record e ON e.rule_id = r.rule_id
      ) AS reweighed WHERE weakness > 3
      UNION ALL
      SELECT 100 * $iteration + place, predicate, 40 FROM proposals WHERE place <= 3
  bar:
    start: SELECT 110 AS cutoff
    next: >
      SELECT b.cutoff + greatest(-8, least(8, w.flagged * 800 // w.claims - 8)) FROM bar b CROSS JOIN workload w

steps:
  facts: >
    SELECT c.claim_id, c.provider_id, c.region, c.claim_type, c.channel, c.diagnosis_code, c.amount_cents,
           c.report_delay_days, c.line_items, c.confirmed_fraud,
           p.holder_age, p.tenure_days, p.prior_claims, p.premium_cents, v.specialty, v.years_licensed, v.sanctioned
    FROM claims c
    JOIN policies p ON p.policy_id = c.policy_id
    JOIN providers v ON v.provider_id = c.provider_id
  audited: SELECT * FROM facts WHERE confirmed_fraud IS NOT NULL
  scored: SELECT claim_id, provider_id, region, amount_cents, rule_score(rules) AS score FROM facts
  judged: SELECT s.*, s.score > b.cutoff AS is_flagged FROM scored s CROSS JOIN bar b
  workload: SELECT count(*) AS claims, sum(CASE WHEN is_flagged THEN 1 ELSE 0 END) AS flagged FROM judged
  audit_hits: SELECT unnest(rules_hit(rules)) AS rule_id, confirmed_fraud FROM audited
  rule_record: >
    SELECT rule_id, count(*) AS hits, sum(CASE WHEN confirmed_fraud THEN 1 ELSE 0 END) AS frauds
    FROM audit_hits GROUP BY rule_id
  frauds: >
    SELECT region, specialty, amount_cents, report_delay_days, rule_score(rules) AS score FROM audited WHERE confirmed_fraud
  missed: >
    SELECT f.region, f.specialty, count(*) AS misses,
           sum(f.amount_cents) // count(*) AS mean_cents, sum(f.report_delay_days) // count(*) AS mean_delay
    FROM frauds f CROSS JOIN bar b WHERE f.score <= b.cutoff AND f.region % 8 = $iteration % 8
    GROUP BY f.region, f.specialty
  proposals: >
    SELECT 'region = ' || CAST(region AS VARCHAR) || ' AND specialty = ''' || specialty || ''' AND (amount_cents > '
             || CAST(mean_cents AS VARCHAR) || ' OR report_delay_days > ' || CAST(2 * mean_delay AS VARCHAR) || ')' AS predicate,
           row_number() OVER (ORDER BY misses DESC, region, specialty) AS place
    FROM missed
  worst: >
    SELECT claim_id, provider_id, region, amount_cents, score FROM judged WHERE is_flagged
    ORDER BY score DESC, amount_cents DESC, claim_id LIMIT 500

sinks:
  review_queue: {from: worst, order_by: [claim_id]}
