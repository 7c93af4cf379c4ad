# More versions than may be unsaved at once, and so many in flight that a failure meets hundreds of markers.
name: marathon
inputs:
  accounts: accounts.csv
loop: {iterations: 270, in_flight: 40}
state:
  clock:
    start: SELECT 0 AS tick
    next: SELECT $iteration FROM clock
steps:
  oldest: SELECT max((age + tick) % 61) AS age, min(tick) AS seen_least, max(tick) AS seen_most FROM accounts CROSS JOIN clock
sinks:
  oldest: {from: oldest, order_by: [age]}
