# The cutoff is a quantile of all scores, by ntile over every claim.
name: quantiles
inputs: {claims: claims/}
loop: {iterations: 10}
state:
  w:
    start: SELECT 0.5 AS a, 2.0 AS b
    next: SELECT w.a + 0.01 * d.frauds / d.audited, w.b FROM w, deciles d WHERE d.decile = 1
steps:
  scored: SELECT claim_id, confirmed_fraud, w.a * ln(1 + amount_cents) + w.b * sqrt(report_delay_days) AS score FROM claims, w
  ranked: SELECT *, ntile(10) OVER (ORDER BY score DESC, claim_id) AS decile FROM scored
  deciles: >
    SELECT decile, count(confirmed_fraud) AS audited, count(*) FILTER (WHERE confirmed_fraud) AS frauds, min(score) AS low
    FROM ranked GROUP BY decile
sinks:
  deciles: {from: deciles, order_by: [decile]}
