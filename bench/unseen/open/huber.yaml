# A robust line for each type of claim, amount against line items, by reweighted least squares. Providers are ranked by the weight that they lose.
name: huber
inputs:
  claims: claims/
loop:
  iterations: 40

state:
  lines:
    start: SELECT DISTINCT claim_type, 800.0 AS intercept, 0.0 AS slope, 1000.0 AS scale FROM claims
    next: >
      SELECT claim_type, (sy * sxx - sx * sxy) / (sw * sxx - sx * sx), (sw * sxy - sx * sy) / (sw * sxx - sx * sx), scale FROM sums

steps:
  residuals: >
    SELECT claim_type, provider_id, line_items AS x, amount_cents / 100.0 AS y, scale,
           amount_cents / 100.0 - intercept - slope * line_items AS residual
    FROM claims JOIN lines USING (claim_type)
  weighted: SELECT *, CASE WHEN abs(residual) <= 1.345 * scale THEN 1.0 ELSE 1.345 * scale / abs(residual) END AS w FROM residuals
  sums: >
    SELECT claim_type, sum(w) AS sw, sum(w * x) AS sx, sum(w * y) AS sy, sum(w * x * x) AS sxx, sum(w * x * y) AS sxy,
           sqrt(avg(w * w * residual * residual) / 0.71) AS scale
    FROM weighted GROUP BY claim_type
  doubted: >
    SELECT provider_id, count(*) AS claims, 1 - avg(w) AS lost FROM weighted
    GROUP BY provider_id HAVING count(*) >= 30 ORDER BY lost DESC, provider_id LIMIT 25

sinks:
  review_queue: {from: doubted, order_by: [provider_id]}
