# Each day's claims are compared with their policy's running record, which begins with a few test policies.
name: newcomers
inputs: {today: "days/{iteration}/"}
loop: {iterations: 60, in_flight: 3}
state:
  bar:
    start: SELECT 20 AS times
    next: SELECT times FROM bar
carry:
  record:
    key: [policy_id]
    start: SELECT CAST(id AS BIGINT) AS policy_id, 0 AS region, CAST(1 AS BIGINT) AS claims, CAST(0 AS BIGINT) AS cents FROM (VALUES (1), (2), (3), (4), (5), (6)) AS tests(id)
    update: >
      SELECT d.policy_id, d.region, coalesce(r.claims, 0) + d.claims, coalesce(r.cents, 0) + d.cents
      FROM by_policy d LEFT JOIN record r ON r.policy_id = d.policy_id
steps:
  by_policy: SELECT policy_id, min(region) AS region, count(*) AS claims, sum(amount_cents) AS cents FROM today GROUP BY policy_id
  standing: SELECT policy_id, region, cents, percent_rank() OVER (PARTITION BY region ORDER BY cents) AS standing FROM record
  flagged: >
    SELECT t.claim_id, t.policy_id, t.amount_cents FROM today t JOIN standing s ON s.policy_id = t.policy_id CROSS JOIN bar b
    WHERE s.standing > 0.99 AND t.amount_cents > b.times * 10000
sinks:
  review_queue: {from: flagged, order_by: [claim_id]}
