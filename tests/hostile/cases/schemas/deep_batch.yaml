# The same schema as in deep_file, in a stream's second batch.
inputs:
  batch: "days/{iteration}/"
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM batch
sinks: {o: {from: s}}
---
make: schemas.deep
outcome: failed
mentions: [days/2/a.parquet, nested more than 100 levels deep]
expect: {sinks/o: [[1, 0]]}
