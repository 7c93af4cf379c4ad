# The library would copy a group's name of 1 MB for each of its 9,000 columns.
inputs:
  batch: days/2/
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM batch
sinks: {o: {from: s}}
---
make: schemas.long_paths
outcome: refused
mentions: [the full names of its columns]
