# Iteration 11 divides by zero, while 12 to 14 are in flight too. Exactly ten versions are saved.
name: fails
inputs:
  today: {path: "days/{iteration}/", columns: {region: BIGINT, amount: BIGINT}}
loop: {iterations: 30, in_flight: 4}
state:
  clock:
    start: SELECT 0 AS tick
    next: SELECT $iteration FROM clock
steps:
  shares: >
    SELECT region, sum(amount // (11 - $iteration)) AS share, min(tick) AS seen_least, max(tick) AS seen_most
    FROM today CROSS JOIN clock GROUP BY region
sinks:
  shares: {from: shares, order_by: [region]}
