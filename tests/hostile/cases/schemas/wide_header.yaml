# A CSV file with 500,000 columns.
inputs:
  batch: wide.csv
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM batch
sinks: {o: {from: s}}
---
make: schemas.wide_header
outcome: refused
mentions: [its header has more than 10000 columns]
