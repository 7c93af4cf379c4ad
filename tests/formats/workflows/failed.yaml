name: failed
inputs:
  regions: regions.csv
loop: {iterations: 9}
state:
  countdown:
    start: SELECT 3 AS n
    next: SELECT n - 1 FROM countdown
steps:
  rests: SELECT region, cutoff % n AS rest FROM regions CROSS JOIN countdown
sinks:
  rests: {from: rests}
