# Every provider has a limit of its own, which tightens with the frauds that it lets through, and loosens with false alarms.
name: watchlist
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 80
  in_flight: 2
state:
  specialty_defaults:
    start: SELECT DISTINCT specialty, 450000 AS default_limit FROM providers
    next: >
      SELECT d.specialty,
             CASE WHEN s.alert_rate > 0.02 THEN d.default_limit * 102 // 100
                  WHEN s.alert_rate < 0.01 THEN d.default_limit * 98 // 100
                  ELSE d.default_limit END
      FROM specialty_defaults d LEFT JOIN specialty_stats s ON s.specialty = d.specialty
carry:
  provider_limits:
    key: [provider_id]
    start: SELECT provider_id, 200000 AS limit_cents, 0 AS strikes FROM providers WHERE sanctioned
    update: >
      SELECT provider_id,
             GREATEST(50000, LEAST(2000000, current_limit + 2000 * false_alarms // audits * 10 - 30000 * missed // audits)),
             strikes + CASE WHEN missed > false_alarms THEN 1 ELSE 0 END
      FROM provider_stats WHERE audits >= 5 AND missed + false_alarms > 0
steps:
  checked: >
    SELECT c.claim_id, c.provider_id, c.amount_cents, c.confirmed_fraud, pr.specialty,
           COALESCE(l.limit_cents, d.default_limit) AS current_limit,
           COALESCE(l.strikes, 0) AS strikes,
           c.amount_cents * (CASE WHEN po.prior_claims >= 5 THEN 150 WHEN po.prior_claims >= 3 THEN 125
                                  WHEN po.tenure_days < 90 THEN 140 ELSE 100 END
                             + CASE WHEN c.report_delay_days > 45 THEN 60 WHEN c.report_delay_days > 20 THEN 25 ELSE 0 END)
             // 100 AS adjusted_cents
    FROM claims c
    JOIN providers pr ON pr.provider_id = c.provider_id
    JOIN specialty_defaults d ON d.specialty = pr.specialty
    LEFT JOIN provider_limits l ON l.provider_id = c.provider_id
    LEFT JOIN policies po ON po.policy_id = c.policy_id
  alerts: >
    SELECT *, adjusted_cents > current_limit AS alert FROM checked
  provider_stats: >
    SELECT provider_id, specialty, MAX(current_limit) AS current_limit, MAX(strikes) AS strikes,
           COUNT(*) AS claims, COUNT(confirmed_fraud) AS audits,
           COUNT(*) FILTER (WHERE alert) AS alerts,
           COUNT(*) FILTER (WHERE alert AND NOT confirmed_fraud) AS false_alarms,
           COUNT(*) FILTER (WHERE confirmed_fraud AND NOT alert) AS missed,
           COALESCE(SUM(amount_cents) FILTER (WHERE alert), 0) AS alert_cents
    FROM alerts GROUP BY provider_id, specialty
  specialty_stats: >
    SELECT specialty, CAST(SUM(alerts) AS DOUBLE) / NULLIF(SUM(claims), 0) AS alert_rate
    FROM provider_stats GROUP BY specialty
  watched: >
    SELECT p.provider_id, p.specialty, p.strikes, p.alerts, p.alert_cents
    FROM provider_stats p JOIN specialty_stats s ON s.specialty = p.specialty
    WHERE p.claims >= 50 AND p.alerts > 4 * s.alert_rate * p.claims
  pulled: >
    SELECT a.claim_id, a.provider_id, a.amount_cents, a.current_limit,
           CASE WHEN a.strikes >= 10 THEN 'suspend' WHEN a.strikes >= 3 THEN 'site visit' ELSE 'desk review' END AS action
    FROM alerts a
    WHERE a.alert AND a.confirmed_fraud IS NULL AND a.provider_id IN (SELECT provider_id FROM watched)
    QUALIFY ROW_NUMBER() OVER (PARTITION BY a.provider_id ORDER BY a.adjusted_cents DESC, a.claim_id) <= 3
sinks:
  review_queue: {from: pulled, order_by: [provider_id, claim_id]}
  watch_list: {from: watched, order_by: [provider_id]}
