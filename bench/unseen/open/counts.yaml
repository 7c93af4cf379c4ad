# Who pads a bill? A zero-inflated Poisson model of the extra line items, for each specialty and channel, fitted by EM.
name: counts
inputs:
  claims: claims/
  providers: providers/
loop:
  iterations: 40

state:
  cells:
    start: >
      SELECT specialty, channel, 0.2 AS plain, 2.0 AS rate
      FROM (SELECT DISTINCT specialty FROM providers) s CROSS JOIN (SELECT DISTINCT channel FROM claims) c
    next: SELECT specialty, channel, plain, rate FROM estimates

steps:
  bills: >
    SELECT c.provider_id, v.specialty, c.channel, c.line_items - 1 AS extra, sqrt(c.amount_cents / 100000.0) AS exposure
    FROM claims c JOIN providers v ON v.provider_id = c.provider_id
  expected: >
    SELECT b.*, rate * exposure AS mu,
           CASE WHEN extra > 0 THEN 0 ELSE plain / (plain + (1 - plain) * exp(-rate * exposure)) END AS z
    FROM bills b JOIN cells USING (specialty, channel)
  estimates: >
    SELECT specialty, channel, avg(z) AS plain, sum(extra) / nullif(sum((1 - z) * exposure), 0) AS rate,
           avg((extra - mu) * (extra - mu) / mu) FILTER (WHERE extra > 0) AS dispersion
    FROM expected GROUP BY specialty, channel
  padders: >
    SELECT provider_id, (sum(extra) - sum((1 - z) * mu)) / sqrt(sum((1 - z) * mu)) AS surprise
    FROM expected WHERE $last GROUP BY provider_id ORDER BY surprise DESC, provider_id LIMIT 25

sinks:
  fit: {from: estimates, order_by: [specialty, channel]}
  review_queue: {from: padders, order_by: [provider_id]}
