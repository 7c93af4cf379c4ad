# Long enough to be paused half way.
name: long
inputs:
  claims: claims.parquet
  regions: regions.csv
loop: {iterations: 600, in_flight: 3}
state:
  knob:
    start: SELECT 1 AS k
    next: SELECT (k * 31 + cents) % 1009 FROM knob CROSS JOIN total
carry:
  balances:
    key: [name]
    start: SELECT name, 0 AS cents FROM regions
    update: SELECT b.name, (b.cents + r.cents * k) % 100003 FROM balances b JOIN by_region r ON r.name = b.name CROSS JOIN knob
steps:
  by_region: SELECT r.name, sum(c.cents) AS cents FROM claims c JOIN regions r ON r.region = c.region GROUP BY r.name
  total: SELECT sum(cents) AS cents FROM balances
sinks:
  total: {from: total}
