# Each group's number of children is marked as a text, which the library reads as a number all the same.
inputs:
  batch: days/2/
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM batch
sinks: {o: {from: s}}
---
make: schemas.disguised
outcome: refused
mentions: [its schema cannot be decoded]
