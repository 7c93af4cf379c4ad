# A floating-point model. Logistic regression learns from the audited claims by gradient descent,
# and every iteration scores every claim, so that each channel's cutoff can follow the model toward 1 claim in 200.
name: logistic
inputs:
  claims: claims/
  policies: policies/
  providers: providers/
loop:
  iterations: 80
  in_flight: 1

state:
  model:
    start: >
      SELECT -4.0 AS bias, 0.3 AS w_amount, 0.3 AS w_delay, 0.3 AS w_items, 0.0 AS w_tenure, 0.0 AS w_novice,
             0.0 AS w_sanctioned, 1.0 AS loss
    next: >
      SELECT m.bias - 6.0 * g.bias, m.w_amount - 6.0 * g.amount, m.w_delay - 6.0 * g.delay, m.w_items - 6.0 * g.items,
             m.w_tenure - 6.0 * g.tenure, m.w_novice - 6.0 * g.novice, m.w_sanctioned - 6.0 * g.sanctioned, g.loss
      FROM model m CROSS JOIN gradient g
  cutoffs:
    start: SELECT DISTINCT channel, -1.9 AS cutoff FROM claims
    next: >
      SELECT c.channel, c.cutoff + 0.3 * ln((l.flagged + 1.0) / (0.005 * l.claims + 1.0))
      FROM cutoffs c JOIN channel_load l ON l.channel = c.channel

steps:
  features: >
    SELECT c.claim_id, c.provider_id, c.region, c.channel, c.amount_cents, c.confirmed_fraud,
           c.amount_cents / 100000.0 - 1.0 AS amount,
           c.report_delay_days / 10.0 - 1.0 AS delay,
           c.line_items / 3.0 - 1.0 AS items,
           ln(1.0 + p.tenure_days) - 6.5 AS tenure,
           CASE WHEN v.years_licensed < 8 THEN 1.0 ELSE 0.0 END AS novice,
           CASE WHEN v.sanctioned THEN 1.0 ELSE 0.0 END AS sanctioned
    FROM claims c
    JOIN policies p ON p.policy_id = c.policy_id
    JOIN providers v ON v.provider_id = c.provider_id
  scored: >
    SELECT f.*, m.bias + m.w_amount * f.amount + m.w_delay * f.delay + m.w_items * f.items + m.w_tenure * f.tenure
                + m.w_novice * f.novice + m.w_sanctioned * f.sanctioned AS logit
    FROM features f CROSS JOIN model m
  residuals: >
    SELECT *, 1.0 / (1.0 + exp(-logit)) - CASE WHEN confirmed_fraud THEN 1.0 ELSE 0.0 END AS residual
    FROM scored WHERE confirmed_fraud IS NOT NULL
  gradient: >
    SELECT avg(residual) AS bias, avg(residual * amount) AS amount, avg(residual * delay) AS delay,
           avg(residual * items) AS items, avg(residual * tenure) AS tenure, avg(residual * novice) AS novice,
           avg(residual * sanctioned) AS sanctioned, avg(residual * residual) AS loss
    FROM residuals
  judged: >
    SELECT s.claim_id, s.provider_id, s.region, s.channel, s.amount_cents, s.logit, s.logit > c.cutoff AS is_flagged
    FROM scored s JOIN cutoffs c ON c.channel = s.channel
  channel_load: >
    SELECT channel, count(*) AS claims, sum(CASE WHEN is_flagged THEN 1 ELSE 0 END) AS flagged, avg(logit) AS mean_logit
    FROM judged GROUP BY channel
  at_stake: >
    SELECT claim_id, provider_id, region, amount_cents / (1.0 + exp(-logit)) AS expected_cents
    FROM judged WHERE is_flagged
  ranked: >
    SELECT *, row_number() OVER (PARTITION BY region ORDER BY expected_cents DESC, claim_id) AS place FROM at_stake
  shortlist: SELECT region, place, claim_id, provider_id, expected_cents FROM ranked WHERE place <= 10

sinks:
  review_queue: {from: shortlist, order_by: [region, place]}
  channels: {from: channel_load, order_by: [channel]}
