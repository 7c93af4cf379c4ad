# A rule book that grows. Each round writes a rule for the segment with the most frauds that got through,
# retires rules that are mostly wrong, and keeps the queue within what the desk can do.
name: playbook
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 70
  in_flight: 2
  until: SELECT count(*) >= 60 FROM book
state:
  book:
    start: |
      SELECT * FROM (VALUES
        (1, 'amount_cents BETWEEN 450000 AND 499999 OR amount_cents > 900000', 40),
        (2, 'claim_type IN (''theft'', ''fire'') AND (report_delay_days > 40 OR tenure_days < 60)', 35),
        (3, 'diagnosis_code LIKE ''Z%'' AND line_items >= 10', 30),
        (4, 'sanctioned AND NOT (channel = ''agent'' OR amount_cents < 80000)', 45),
        (5, 'specialty LIKE ''%shop'' AND claim_type NOT IN (''collision'', ''glass'') AND amount_cents > 300000', 25),
        (6, 'holder_age NOT BETWEEN 25 AND 75 AND amount_cents // line_items > 250000', 15),
        (7, 'substr(diagnosis_code, 2, 3) = ''000'' AND report_delay_days > 3 * line_items + 30', 20),
        (8, 'coalesce(prior_claims, 0) >= 4 AND amount_cents > 5 * premium_cents', 25)
      ) AS seed(rule_id, predicate, weight)
    next: |
      SELECT b.rule_id, b.predicate,
             CASE WHEN r.hits IS NULL THEN b.weight ELSE (3 * b.weight + 10 + 90 * r.frauds // r.hits) // 4 END
      FROM book b LEFT JOIN record r ON r.rule_id = b.rule_id
      WHERE r.hits IS NULL OR r.hits < 30 OR r.frauds * 25 >= r.hits
      UNION ALL
      SELECT 100 + $iteration, g.predicate, 40 FROM gap g WHERE g.predicate NOT IN (SELECT predicate FROM book)
  desk:
    start: SELECT 60 AS pass_mark
    next: |
      SELECT d.pass_mark + CASE WHEN v.referred * 100 > v.claims THEN 1 WHEN v.referred * 125 < v.claims THEN -1 ELSE 0 END
      FROM desk d CROSS JOIN volume v
steps:
  files: |
    SELECT c.*, p.holder_age, p.tenure_days, p.prior_claims, p.premium_cents, v.specialty, v.sanctioned
    FROM claims c JOIN policies p ON c.policy_id = p.policy_id JOIN providers v ON c.provider_id = v.provider_id
  marked: |
    SELECT f.*, rule_score(book) AS marks, rule_score(book) >= (SELECT pass_mark FROM desk) AS referred FROM files f
  volume: |
    SELECT count(*) AS claims, count(CASE WHEN referred THEN 1 END) AS referred FROM marked
  record: |
    WITH fired AS (SELECT unnest(rules_hit(book)) AS rule_id, confirmed_fraud FROM files WHERE confirmed_fraud IS NOT NULL)
    SELECT rule_id, count(*) AS hits, sum(CAST(confirmed_fraud AS INT)) AS frauds FROM fired GROUP BY rule_id
  segments: |
    SELECT claim_type, specialty, least(amount_cents // 150000, 4) AS band,
           count(*) AS audited, count(*) FILTER (WHERE confirmed_fraud) AS missed
    FROM marked WHERE NOT referred AND confirmed_fraud IS NOT NULL
    GROUP BY claim_type, specialty, least(amount_cents // 150000, 4)
  proposals: |
    SELECT concat('claim_type = ''', claim_type, ''' AND specialty IN (''', specialty, ''', ''other'') AND ',
                  'amount_cents BETWEEN ', band * 150000, ' AND ', band * 150000 + 299999,
                  ' AND (report_delay_days > 14 OR line_items > 6)') AS predicate,
           1000 * missed // (audited + 20) AS lift
    FROM segments WHERE missed > 0
  gap: |
    SELECT p.predicate FROM proposals p LEFT JOIN book b ON b.predicate = p.predicate
    WHERE b.rule_id IS NULL ORDER BY p.lift DESC, p.predicate LIMIT 1
  referrals: |
    SELECT claim_id, region, upper(claim_type) || '/' || diagnosis_code AS heading, amount_cents, marks, rules_hit(book) AS because
    FROM marked WHERE referred AND confirmed_fraud IS NULL AND day = 1 + $iteration % 60
sinks:
  review_queue: {from: referrals, order_by: [region, claim_id]}
