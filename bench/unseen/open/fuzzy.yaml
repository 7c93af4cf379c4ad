# Fuzzy c-means with five centres: every claim pulls at every centre, the more the nearer it is.
name: fuzzy
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 25

state:
  centres:
    start: SELECT value AS centre, 9.0 + 0.8 * value AS x, 1.0 + (value * 2) % 5 AS y, 1.0 + value % 3 AS z FROM generate_series(1, 5)
    next: SELECT centre, x, y, z FROM pulls

steps:
  points: >
    SELECT claim_id, ln(amount_cents) AS x, sqrt(report_delay_days) AS y, holder_age / 25.0 AS z FROM claims JOIN policies USING (policy_id)
  closeness: >
    SELECT p.*, centre, 1 / (0.0001 + power(p.x - c.x, 2) + power(p.y - c.y, 2) + power(p.z - c.z, 2)) AS near FROM points p, centres c
  totals: SELECT claim_id, sum(near) AS total FROM closeness GROUP BY claim_id
  grades: SELECT centre, x, y, z, power(near / total, 2) AS u FROM closeness JOIN totals USING (claim_id)
  pulls: >
    SELECT centre, sum(u * x) / sum(u) AS x, sum(u * y) / sum(u) AS y, sum(u * z) / sum(u) AS z, sum(u) AS mass FROM grades GROUP BY centre

sinks:
  clusters: {from: pulls, order_by: [centre]}
