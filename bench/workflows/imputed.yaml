# Fills in the delays that agents do not record and the line items that callers do not give, each by a regression on the other, in turns.
name: imputed
inputs:
  claims: claims/
loop:
  iterations: 25
state:
  fits:
    start: SELECT DISTINCT claim_type, region, 0.0 AS a_delay, 0.0 AS b_delay, 0.0 AS a_items, 0.0 AS b_items FROM claims
    next: SELECT claim_type, region, a_delay, b_delay, a_items, b_items FROM refitted
steps:
  known: |
    SELECT claim_type, region, ln(amount_cents) - 11 AS size,
           CASE WHEN channel <> 'agent' THEN ln(1 + report_delay_days) END AS delay,
           CASE WHEN channel <> 'phone' THEN ln(line_items) END AS items
    FROM claims
  filled: |
    SELECT claim_type, region, size, delay IS NULL OR items IS NULL AS guessed,
           coalesce(delay, a_delay + b_delay * (items + size)) AS delay,
           coalesce(items, a_items + b_items * (delay + size)) AS items
    FROM known JOIN fits USING (claim_type, region)
  refitted: |
    SELECT claim_type, region,
           regr_intercept(delay, items + size) AS a_delay, regr_slope(delay, items + size) AS b_delay,
           regr_intercept(items, delay + size) AS a_items, regr_slope(items, delay + size) AS b_items,
           corr(delay, items) AS r, stddev(delay) AS spread, avg(items) FILTER (WHERE guessed) AS guess
    FROM filled GROUP BY claim_type, region
  progress: |
    SELECT claim_type, round(avg(r), 6) AS r, round(avg(spread), 6) AS spread, round(avg(guess), 6) AS guess FROM refitted GROUP BY claim_type
sinks:
  report: {from: progress, order_by: [claim_type]}
