# Each of 1,024 blocks looks for the next line break, and there is none in 1 GiB.
name: csv_without_line_breaks
inputs: {t: t.csv}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
---
make: csv.without_line_breaks
outcome: refused
mentions: ['longer than 64 MiB']
