# One line has 65 MiB.
name: csv_huge_field
inputs: {t: t.csv}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(y) AS y FROM t
sinks:
  o: {from: s}
---
make: csv.huge_field
outcome: refused
mentions: ['longer than 64 MiB']
