name: synthetic
inputs:
  claims: claims/
loop: {iterations: 2}
steps:
  totals: SELECT region, sum(amount_cents) * $iteration AS cents FROM claims GROUP BY region
sinks:
  totals: {from: totals}
