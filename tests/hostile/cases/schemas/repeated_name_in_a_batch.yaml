# Every worker refuses this file, so it must not be taken for one machine's trouble and tried for ever.
inputs:
  batch: "days/{iteration}/"
loop: {iterations: 2}
steps:
  s: SELECT count(x) AS n FROM batch
sinks: {o: {from: s}}
---
make: schemas.repeated_name
outcome: failed
mentions: [has two columns named `x`]
