# How long do claims take to be reported? A Weibull regression of the delay, censored at 45 days, by gradient ascent.
name: lags
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 50

state:
  model:
    start: SELECT 2.0 AS b0, 0.0 AS b_phone, 0.0 AS b_size, 0.0 AS b_tenure, 0.0 AS log_shape
    next: >
      SELECT b0 + 0.4 * g0, b_phone + 0.8 * g_phone, b_size + 0.3 * g_size, b_tenure + 0.3 * g_tenure, log_shape + 0.2 * g_shape
      FROM model CROSS JOIN slopes

steps:
  spells: >
    SELECT c.day, ln(least(c.report_delay_days, 45) + 0.5) AS log_t, CAST(c.report_delay_days < 45 AS INTEGER) AS seen,
           CAST(c.channel = 'phone' AS INTEGER) AS phone, ln(c.amount_cents) - 11 AS size, p.tenure_days / 2000.0 - 1 AS tenure
    FROM claims c JOIN policies p ON p.policy_id = c.policy_id
  hazards: >
    WITH standard AS (
      SELECT s.*, log_shape, exp(log_shape) * (log_t - b0 - b_phone * phone - b_size * size - b_tenure * tenure) AS z
      FROM spells s CROSS JOIN model)
    SELECT *, exp(z) - seen AS surplus FROM standard
  slopes: >
    SELECT avg(surplus) AS g0, avg(surplus * phone) AS g_phone, avg(surplus * size) AS g_size, avg(surplus * tenure) AS g_tenure,
           avg(seen - z * surplus) AS g_shape, sum(seen * (log_shape + z - log_t) - exp(z)) AS likelihood
    FROM hazards
  by_week: SELECT day // 7 AS week, avg(surplus) AS lateness, stddev(surplus) AS spread FROM hazards WHERE $last GROUP BY day // 7

sinks:
  fit: {from: slopes}
  weeks: {from: by_week, order_by: [week]}
