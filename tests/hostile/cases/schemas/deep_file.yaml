# The Parquet library recurses once for each of the schema's 200,000 levels.
inputs:
  batch: days/2/
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM batch
sinks: {o: {from: s}}
---
make: schemas.deep
outcome: refused
mentions: [":3:", nested more than 100 levels deep]
