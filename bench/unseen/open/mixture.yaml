# A mixture of four normal laws over a claim's log amount and log delay, fitted by EM. The components are rows of a table.
name: mixture
inputs:
  claims: claims/
loop:
  iterations: 30

state:
  components:
    start: >
      SELECT * FROM (VALUES (1, 0.25, 9.5, 1.0, 1.0, 1.0), (2, 0.25, 11.0, 1.0, 2.5, 1.0),
                            (3, 0.25, 12.0, 1.0, 1.5, 1.0), (4, 0.25, 13.0, 1.0, 3.5, 1.0))
        AS t(k, share, mean_x, var_x, mean_y, var_y)
    next: >
      SELECT k, n / sum(n) OVER (), sx / n, greatest(0.01, sxx / n - power(sx / n, 2)), sy / n, greatest(0.05, syy / n - power(sy / n, 2))
      FROM moments

steps:
  points: SELECT claim_id, ln(amount_cents) AS x, ln(1 + report_delay_days) AS y FROM claims
  densities: >
    SELECT claim_id, k, x, y,
           share / sqrt(var_x * var_y) * exp(-0.5 * ((x - mean_x) * (x - mean_x) / var_x + (y - mean_y) * (y - mean_y) / var_y)) AS density
    FROM points CROSS JOIN components
  memberships: SELECT k, x, y, density / sum(density) OVER (PARTITION BY claim_id) AS r FROM densities
  moments: >
    SELECT k, sum(r) AS n, sum(r * x) AS sx, sum(r * x * x) AS sxx, sum(r * y) AS sy, sum(r * y * y) AS syy
    FROM memberships GROUP BY k

sinks:
  sizes: {from: moments, order_by: [k]}
