# One line has 40 million fields.
name: csv_millions_of_commas
inputs: {t: t.csv}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(y) AS y FROM t
sinks:
  o: {from: s}
---
make: csv.millions_of_commas
outcome: refused
mentions: ['over a million fields']
