# Active learning. Each round asks about the claims that the scorecard is least sure of, and never about one twice.
# The answers that audits can give move the scorecard's cells.
name: triage
inputs: {claims: claims/, policies: policies/, providers: providers/}
loop: {iterations: 50}
state:
  scorecard:
    start: >-
      SELECT DISTINCT size_band, lateness, 1 AS frauds, 12 AS answers FROM pool
    next: >-
      SELECT s.size_band, s.lateness, s.frauds + COALESCE(l.frauds, 0), s.answers + COALESCE(l.answers, 0)
      FROM scorecard s LEFT OUTER JOIN learnt l ON (l.size_band = s.size_band AND l.lateness = s.lateness)
  region_bias:
    start: SELECT DISTINCT region, 0 AS bias FROM claims
    next: >-
      SELECT b.region, b.bias + COALESCE((SELECT SUM(CASE WHEN a.confirmed_fraud THEN 4 ELSE -1 END)
                                          FROM asked a WHERE a.region = b.region AND a.confirmed_fraud IS NOT NULL), 0)
      FROM region_bias b
carry:
  queued:
    key: [claim_id]
    start: SELECT claim_id, 0 AS round_no FROM claims WHERE claim_id < 0
    update: SELECT claim_id, $iteration FROM asked
steps:
  pool: >-
    SELECT c.claim_id, c.region, c.amount_cents, c.confirmed_fraud,
           CASE WHEN c.amount_cents < 50000 THEN 'S' WHEN c.amount_cents < 150000 THEN 'M'
                WHEN c.amount_cents < 400000 THEN 'L' WHEN c.amount_cents < 800000 THEN 'XL' ELSE 'XXL' END AS size_band,
           LEAST(c.report_delay_days // 10, 6) AS lateness,
           (CASE WHEN v.sanctioned THEN 200 ELSE 0 END) + (CASE WHEN p.tenure_days < 120 THEN 60 ELSE 0 END)
             + 5 * c.line_items AS extra
    FROM claims c JOIN policies p ON (p.policy_id = c.policy_id) JOIN providers v ON (v.provider_id = c.provider_id)
  fresh: >-
    SELECT * FROM pool WHERE claim_id NOT IN (SELECT claim_id FROM queued)
  estimated: >-
    SELECT f.*, 1000 * s.frauds // s.answers + f.extra + b.bias AS permille, s.answers AS support
    FROM fresh f
    JOIN scorecard s ON (s.size_band = f.size_band AND s.lateness = f.lateness)
    JOIN region_bias b ON (b.region = f.region)
  unsure: >-
    SELECT claim_id, region, size_band, lateness, confirmed_fraud, permille FROM estimated
    ORDER BY ABS(permille - 500), support, claim_id LIMIT 1500
  costly: >-
    SELECT claim_id, region, size_band, lateness, confirmed_fraud, permille
    FROM (SELECT *, RANK() OVER (PARTITION BY region ORDER BY permille * amount_cents DESC, claim_id) AS pos
          FROM estimated WHERE permille >= 200) ranked
    WHERE pos <= 10
  spot_checks: >-
    SELECT claim_id, region, size_band, lateness, confirmed_fraud, permille FROM estimated
    WHERE (claim_id * 7919 + $iteration * 104729) % 5003 = 0
  asked: >-
    SELECT * FROM unsure UNION SELECT * FROM costly UNION SELECT * FROM spot_checks
  learnt: >-
    SELECT size_band, lateness, COUNT(confirmed_fraud) AS answers, SUM(CASE WHEN confirmed_fraud THEN 1 ELSE 0 END) AS frauds
    FROM asked GROUP BY size_band, lateness
  remaining: >-
    SELECT size_band, COUNT(*) AS claims, SUM(amount_cents * permille // 1000) AS cents_at_risk FROM estimated GROUP BY size_band
sinks:
  review_queue: {from: asked, order_by: [region, claim_id]}
  exposure: {from: remaining, order_by: [size_band]}
