# A valid file, whose decoding moves to a sandbox in mid-group. No row may be lost or read twice.
name: large_pages_late
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: SELECT count(x) AS n, sum(id) AS ids, sum(CASE WHEN x <> 'y' THEN id END) AS large FROM t
sinks:
  o: {from: s}
---
make: parquet.large_pages_late
outcome: finished
expect:
  sinks/o: [[1, 100000, 4999950000, 240015]]
