# The retention, for each region and type of claim, at which the reinsurer pays a tenth of the losses. Found by bisection, in whole cents.
name: retention
inputs:
  claims: claims/
  policies: policies/
loop:
  iterations: 30

state:
  brackets:
    start: SELECT region, claim_type, CAST(0 AS BIGINT) AS low, CAST(max(amount_cents) AS BIGINT) AS high FROM claims GROUP BY region, claim_type
    next: >
      SELECT b.region, b.claim_type,
             CASE WHEN 10 * s.ceded > s.gross THEN (b.low + b.high) // 2 ELSE b.low END,
             CASE WHEN 10 * s.ceded > s.gross THEN b.high ELSE (b.low + b.high) // 2 END
      FROM brackets b LEFT JOIN shares s ON s.region = b.region AND s.claim_type = b.claim_type

steps:
  losses: >
    SELECT c.region, c.claim_type, c.day // 7 AS week, greatest(c.amount_cents - p.premium_cents // 10, 0) AS loss
    FROM claims c JOIN policies p ON p.policy_id = c.policy_id
    WHERE c.report_delay_days <= 60
  treaty: >
    SELECT l.*, least(greatest(l.loss - (b.low + b.high) // 2, 0), 5000000) * 90 // 100 AS ceded
    FROM losses l JOIN brackets b ON b.region = l.region AND b.claim_type = l.claim_type
  shares: >
    SELECT region, claim_type, sum(loss) AS gross, sum(ceded) AS ceded, count(*) FILTER (WHERE ceded > 0) AS touched,
           max(loss - ceded) AS worst_net
    FROM treaty GROUP BY region, claim_type
  by_week: >
    SELECT week, sum(loss - ceded) AS net, sum(sum(ceded)) OVER (ORDER BY week) AS recovered_so_far FROM treaty GROUP BY week

sinks:
  layers: {from: shares, order_by: [region, claim_type]}
  weeks: {from: by_week, order_by: [week]}
