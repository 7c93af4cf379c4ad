# Does one claim on a policy foretell the next? The log amount follows the one before it, less so as the days pass. Fitted by gradient descent.
name: echoes
inputs:
  claims: claims/
loop:
  iterations: 25

state:
  levels:
    start: SELECT DISTINCT claim_type, 11.0 AS level FROM claims
    next: SELECT claim_type, level + 0.5 * miss FROM levels JOIN by_type USING (claim_type)
  memory:
    start: SELECT 0.3 AS rho, 1.0 AS fade
    next: SELECT rho + 0.5 * g_rho, greatest(0.1, fade + 2 * g_fade) FROM memory, slopes

steps:
  residuals: SELECT claim_id, policy_id, day, claim_type, ln(amount_cents) - level AS e FROM claims JOIN levels USING (claim_type)
  paired: >
    SELECT claim_type, e, coalesce(lag(e) OVER w, 0) AS before, coalesce(day - lag(day) OVER w, 0) / 30.0 AS months
    FROM residuals WINDOW w AS (PARTITION BY policy_id ORDER BY day, claim_id)
  shocks: >
    SELECT claim_type, months, rho, exp(-fade * months) * before AS echo, e - rho * exp(-fade * months) * before AS shock FROM paired, memory
  slopes: SELECT avg(shock * echo) AS g_rho, avg(-shock * rho * months * echo) AS g_fade, sqrt(avg(shock * shock)) AS rmse FROM shocks
  by_type: SELECT claim_type, avg(shock) AS miss FROM shocks GROUP BY claim_type

sinks:
  fit: {from: slopes}
