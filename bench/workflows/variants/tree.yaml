# calibrate, with a decision tree for a score. Its splits and leaves are the rules' bounds and weights.
name: tree
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 100
  in_flight: 3

state:
  thresholds:
    start: SELECT DISTINCT region, 400 AS cutoff FROM claims
    next: >
      SELECT t.region, t.cutoff + greatest(-6, least(6, l.flagged * 400 // l.claims - 4)) AS cutoff
      FROM thresholds t JOIN region_load l ON l.region = t.region
  rules:
    start: >
      SELECT rule_id, test, bound, stride, test || CAST(bound AS VARCHAR) AS predicate, weight
      FROM (VALUES
        (1,  'amount_cents > ',                                  400000, 2000, 150),
        (2,  'report_delay_days > ',                                 30,    0, 120),
        (3,  'line_items > ',                                         9,    0,  80),
        (4,  'prior_claims > ',                                       3,    0,  90),
        (5,  '1000 - tenure_days > ',                               850,    1, 110),
        (6,  'amount_cents - 4 * premium_cents > ',                   0, 1000, 100),
        (7,  'sanctioned AND amount_cents > ',                    50000,  500, 200),
        (8,  'claim_type = ''injury'' AND amount_cents > ',      200000, 1000, 100),
        (9,  'channel = ''phone'' AND report_delay_days > ',         14,    0,  60),
        (10, 'years_licensed < 3 AND line_items > ',                  5,    0,  70),
        (11, 'holder_age < 25 AND amount_cents > ',              150000, 1000,  50),
        (12, 'specialty IN (''chiropractic'', ''body shop'') AND line_items > ', 6, 0, 60)
      ) AS r(rule_id, test, bound, stride, weight)
    next: >
      SELECT rule_id, test, bound, stride, test || CAST(bound AS VARCHAR) AS predicate, weight
      FROM (
        SELECT r.rule_id, r.test, r.stride,
               r.bound - r.stride * coalesce(e.lean, 0) AS bound,
               greatest(0, r.weight + 2 * coalesce(e.lean, 0)) AS weight
        FROM rules r LEFT JOIN rule_errors e ON e.rule_id = r.rule_id
      ) AS moved

steps:
  enriched: >
    SELECT c.claim_id, c.provider_id, c.region, c.claim_type, c.channel, c.amount_cents,
           c.report_delay_days, c.line_items, c.confirmed_fraud,
           p.holder_age, p.tenure_days, p.prior_claims, p.premium_cents,
           v.specialty, v.years_licensed, v.sanctioned
    FROM claims c
    JOIN policies p ON p.policy_id = c.policy_id
    JOIN providers v ON v.provider_id = c.provider_id
  w: >
    SELECT max(CASE WHEN rule_id = 1 THEN weight END) AS w1, max(CASE WHEN rule_id = 1 THEN bound END) AS b1,
           max(CASE WHEN rule_id = 2 THEN weight END) AS w2, max(CASE WHEN rule_id = 2 THEN bound END) AS b2,
           max(CASE WHEN rule_id = 3 THEN weight END) AS w3, max(CASE WHEN rule_id = 3 THEN bound END) AS b3,
           max(CASE WHEN rule_id = 4 THEN weight END) AS w4, max(CASE WHEN rule_id = 4 THEN bound END) AS b4,
           max(CASE WHEN rule_id = 5 THEN weight END) AS w5, max(CASE WHEN rule_id = 5 THEN bound END) AS b5,
           max(CASE WHEN rule_id = 6 THEN weight END) AS w6, max(CASE WHEN rule_id = 6 THEN bound END) AS b6,
           max(CASE WHEN rule_id = 7 THEN weight END) AS w7, max(CASE WHEN rule_id = 7 THEN bound END) AS b7,
           max(CASE WHEN rule_id = 8 THEN weight END) AS w8, max(CASE WHEN rule_id = 8 THEN bound END) AS b8,
           max(CASE WHEN rule_id = 9 THEN weight END) AS w9, max(CASE WHEN rule_id = 9 THEN bound END) AS b9,
           max(CASE WHEN rule_id = 10 THEN weight END) AS w10, max(CASE WHEN rule_id = 10 THEN bound END) AS b10,
           max(CASE WHEN rule_id = 11 THEN weight END) AS w11, max(CASE WHEN rule_id = 11 THEN bound END) AS b11,
           max(CASE WHEN rule_id = 12 THEN weight END) AS w12, max(CASE WHEN rule_id = 12 THEN bound END) AS b12
    FROM rules
  scored: >
    SELECT e.*,
           CASE WHEN amount_cents > b8
                THEN CASE WHEN report_delay_days > b9 THEN w1 + w2 + w9 WHEN sanctioned THEN w1 + w7 ELSE w1 END
                WHEN 1000 - tenure_days > b5
                THEN CASE WHEN line_items > b10 THEN w5 + w3 + w10 + w12 ELSE w5 END
                ELSE CASE WHEN prior_claims > b4 THEN w4 ELSE 0 END
           END + least(99, amount_cents // 10000) AS score
    FROM enriched e CROSS JOIN w
  judged: >
    SELECT s.*, t.cutoff, s.score > t.cutoff AS is_flagged
    FROM scored s JOIN thresholds t ON t.region = s.region
  region_load: >
    SELECT region, count(*) AS claims, sum(CASE WHEN is_flagged THEN 1 ELSE 0 END) AS flagged
    FROM judged GROUP BY region
  mistakes: >
    SELECT unnest(rules_hit(rules)) AS rule_id, confirmed_fraud
    FROM judged WHERE is_flagged <> confirmed_fraud
  rule_errors: >
    SELECT rule_id, CASE WHEN sum(CASE WHEN confirmed_fraud THEN 1 ELSE -1 END) > 0 THEN 1 ELSE -1 END AS lean
    FROM mistakes GROUP BY rule_id
  flagged: >
    SELECT claim_id, provider_id, region, amount_cents, score, cutoff, rules_hit(rules) AS reasons
    FROM judged WHERE is_flagged
  provider_load: >
    SELECT provider_id, count(*) AS provider_flags, sum(amount_cents) AS provider_cents
    FROM flagged GROUP BY provider_id
  suspects: >
    SELECT f.*, p.provider_flags, p.provider_cents
    FROM flagged f JOIN provider_load p ON p.provider_id = f.provider_id
    WHERE p.provider_flags >= 3
  ranked: >
    SELECT *, row_number() OVER (PARTITION BY region ORDER BY score DESC, amount_cents DESC, claim_id) AS place
    FROM suspects
  shortlist: >
    SELECT region, place, claim_id, provider_id, amount_cents, score, cutoff, reasons, provider_flags, provider_cents
    FROM ranked WHERE place <= 50

sinks:
  review_queue: {from: shortlist, order_by: [region, place]}
