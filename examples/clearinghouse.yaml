# One key with a third of the rows. Claims from the web, and a third of those from the app, are paid through one
# clearing house, payee -1. Every iteration joins on the payee, groups by it and ranks within it.
name: clearinghouse
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 60
  in_flight: 3

state:
  weights:
    start: SELECT 8 AS per_day, 25 AS per_item, 330 AS percent
    next: >
      SELECT greatest(1, w.per_day + CASE WHEN m.missed_delay > m.false_delay THEN 1 ELSE -1 END) AS per_day,
             greatest(1, w.per_item + CASE WHEN m.missed_items > m.false_items THEN 1 ELSE -1 END) AS per_item,
             w.percent + greatest(-3, least(3, m.flagged * 300 // m.claims - 3)) AS percent
      FROM weights w CROSS JOIN mistakes m

carry:
  trust:
    key: [payee]
    start: SELECT DISTINCT payee, CAST(0 AS BIGINT) AS doubt FROM payments
    update: >
      SELECT t.payee, least(60, (3 * t.doubt + 1000 * f.flags // f.claims) // 4)
      FROM trust t JOIN payee_flags f ON f.payee = t.payee

steps:
  payments: >
    SELECT c.claim_id, c.provider_id, c.amount_cents, c.report_delay_days, c.line_items, c.confirmed_fraud, v.sanctioned,
           CASE WHEN c.channel = 'web' OR (c.channel = 'app' AND c.claim_id % 3 = 0) THEN -1 ELSE c.provider_id END AS payee
    FROM claims c LEFT JOIN providers v ON v.provider_id = c.provider_id
  scored: >
    SELECT p.*, p.amount_cents // 1000 + w.per_day * p.report_delay_days + w.per_item * p.line_items
                + CASE WHEN p.sanctioned THEN 200 ELSE 0 END AS score
    FROM payments p CROSS JOIN weights w
  usual: SELECT payee, sum(score) // count(*) AS usual_score, count(*) AS claims FROM scored GROUP BY payee
  judged: >
    SELECT s.*, u.usual_score, u.claims, s.score * 100 > u.usual_score * (w.percent - t.doubt) AS is_flagged
    FROM scored s JOIN usual u ON u.payee = s.payee JOIN trust t ON t.payee = s.payee CROSS JOIN weights w
  mistakes: >
    SELECT count(*) AS claims, sum(CASE WHEN is_flagged THEN 1 ELSE 0 END) AS flagged,
           sum(CASE WHEN confirmed_fraud AND NOT is_flagged THEN report_delay_days ELSE 0 END) AS missed_delay,
           sum(CASE WHEN is_flagged AND NOT confirmed_fraud THEN report_delay_days ELSE 0 END) AS false_delay,
           sum(CASE WHEN confirmed_fraud AND NOT is_flagged THEN line_items ELSE 0 END) AS missed_items,
           sum(CASE WHEN is_flagged AND NOT confirmed_fraud THEN line_items ELSE 0 END) AS false_items
    FROM judged
  flagged: SELECT claim_id, provider_id, payee, amount_cents, score, usual_score, claims FROM judged WHERE is_flagged
  payee_flags: >
    SELECT payee, count(*) AS flags, max(claims) AS claims, count(DISTINCT provider_id) AS providers
    FROM flagged GROUP BY payee
  ranked: >
    SELECT payee, claim_id, amount_cents, score, usual_score,
           row_number() OVER (PARTITION BY payee ORDER BY score DESC, claim_id) AS place,
           sum(amount_cents) OVER (PARTITION BY payee) AS flagged_cents
    FROM flagged
  shortlist: >
    SELECT r.*, f.providers FROM ranked r JOIN payee_flags f ON f.payee = r.payee
    WHERE r.place <= least(100, f.flags // 50)

sinks:
  review_queue: {from: shortlist, order_by: [payee, place]}
