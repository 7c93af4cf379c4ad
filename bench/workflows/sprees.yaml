# A stream of days. A claim is held if its policy has claimed much in the last week, or has claimed the same thing before.
name: sprees
inputs:
  arrivals: days/{iteration}/
  policies: policies/
  providers: providers/
loop:
  iterations: 60
  in_flight: 2
state:
  bars:
    start: SELECT * FROM (VALUES ('web', 60), ('app', 60), ('agent', 70), ('phone', 50)) AS b(channel, bar)
    next: |
      SELECT b.channel, b.bar + CASE WHEN w.held * 50 > w.seen THEN 3 WHEN w.held * 200 < w.seen THEN -3 ELSE 0 END
      FROM bars b LEFT JOIN workload w USING (channel)
carry:
  policy_days:
    key: [policy_id, day]
    start: SELECT policy_id, 0 AS day, 0 AS claims, 0 AS cents FROM policies WHERE false
    update: SELECT policy_id, day, count(*), sum(amount_cents) FROM arrivals GROUP BY policy_id, day
  last_seen:
    key: [policy_id, claim_type]
    start: SELECT policy_id, 'none' AS claim_type, 0 AS day, 0 AS cents FROM policies WHERE false
    update: SELECT policy_id, claim_type, max(day), max(amount_cents) FROM arrivals GROUP BY policy_id, claim_type
steps:
  last_week: |
    SELECT policy_id, sum(claims) AS claims_7d, sum(cents) AS cents_7d
    FROM policy_days WHERE day >= $iteration - 7 GROUP BY policy_id
  profiled: |
    SELECT a.claim_id, a.policy_id, a.channel, a.amount_cents, a.notes,
           a.day - a.report_delay_days AS loss_day, p.tenure_days, p.premium_cents,
           coalesce(w.claims_7d, 0) AS claims_7d, coalesce(w.cents_7d, 0) AS cents_7d,
           a.day - s.day AS days_since_same, s.cents AS same_cents,
           EXISTS (SELECT 1 FROM providers v WHERE v.provider_id = a.provider_id AND v.sanctioned) AS bad_provider
    FROM arrivals a
    JOIN policies p ON p.policy_id = a.policy_id
    LEFT JOIN last_week w ON w.policy_id = a.policy_id
    LEFT JOIN last_seen s ON s.policy_id = a.policy_id AND s.claim_type = a.claim_type
  pointed: |
    SELECT claim_id, policy_id, channel, amount_cents,
           least(30, 6 * claims_7d)
           + CASE WHEN cents_7d + amount_cents > 8 * premium_cents THEN 25 ELSE 0 END
           + CASE WHEN days_since_same <= 3 AND abs(amount_cents - same_cents) * 10 < amount_cents THEN 40
                  WHEN days_since_same <= 14 THEN 10 ELSE 0 END
           + CASE WHEN tenure_days + loss_day < 60 THEN 25 ELSE 0 END
           + CASE WHEN notes LIKE '%No police report%' AND amount_cents > 250000 THEN 15 ELSE 0 END
           + CASE WHEN bad_provider THEN 30 ELSE 0 END AS points
    FROM profiled
  decided: |
    SELECT p.*, p.points >= b.bar AS is_held FROM pointed p JOIN bars b USING (channel)
  workload: |
    SELECT channel, count(*) AS seen, count(*) FILTER (WHERE is_held) AS held FROM decided GROUP BY channel
  held: |
    SELECT claim_id, policy_id, points, 'points' AS reason FROM decided WHERE is_held
    UNION ALL
    SELECT d.claim_id, d.policy_id, d.points, 'same policy' FROM decided d
    WHERE NOT d.is_held AND d.amount_cents > 200000
      AND EXISTS (SELECT 1 FROM decided o WHERE o.policy_id = d.policy_id AND o.is_held)
sinks:
  review_queue: {from: held, order_by: [claim_id]}
  daily_workload: {from: workload, order_by: [channel]}
