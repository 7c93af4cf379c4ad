# Which channel would this claim be expected to come through? A multinomial logit, with a row of weights for each channel.
name: choice
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 25

state:
  weights:
    start: SELECT DISTINCT channel AS option, 0.0 AS w0, 0.0 AS w_age, 0.0 AS w_size, 0.0 AS w_late FROM claims
    next: SELECT option, w0 + g0, w_age + g_age, w_size + 0.5 * g_size, w_late + 2 * g_late FROM weights JOIN gradients USING (option)

steps:
  features: >
    SELECT claim_id, channel, (holder_age - 50) / 18.0 AS age, log10(amount_cents) - 5 AS size,
           CASE WHEN report_delay_days > 30 THEN 1 ELSE 0 END AS late
    FROM claims JOIN policies USING (policy_id)
  utilities: SELECT f.*, option, w0 + w_age * age + w_size * size + w_late * late AS utility FROM features f CROSS JOIN weights
  chances: >
    WITH shifted AS (SELECT *, exp(utility - max(utility) OVER (PARTITION BY claim_id)) AS odds FROM utilities)
    SELECT option, age, size, late, CAST(channel = option AS INTEGER) AS chosen, odds / sum(odds) OVER (PARTITION BY claim_id) AS p
    FROM shifted
  gradients: >
    SELECT option, avg(chosen - p) AS g0, avg((chosen - p) * age) AS g_age, avg((chosen - p) * size) AS g_size,
           avg((chosen - p) * late) AS g_late, -sum(chosen * ln(p)) AS loss
    FROM chances GROUP BY option

sinks:
  fit: {from: gradients, order_by: [option]}
