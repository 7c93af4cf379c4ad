# Iteration 40 overflows, for one region, while 41 and 42 are in flight. Whatever else fails, the run must fail there,
# with exactly the versions before it released.
name: overflowing
inputs:
  claims: claims/
loop:
  iterations: 60
  in_flight: 3
state:
  scale:
    start: SELECT 1 AS factor
    next: SELECT CASE WHEN $iteration = 37 THEN 4611686018427387904 ELSE $iteration END FROM scale
steps:
  totals: SELECT region, sum(amount_cents) AS cents FROM claims WHERE claim_id % 5 = $iteration % 5 GROUP BY region
  scaled: >
    SELECT t.region, t.cents * CASE WHEN t.region = 0 THEN s.factor ELSE 1 END AS cents
    FROM totals t CROSS JOIN scale s
sinks:
  scaled_totals: {from: scaled, order_by: [region]}
