# A valid file, of which one batch would hold 2 GiB of pages. It is read a few rows at a time.
name: many_large_pages
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(x) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.many_large_pages
outcome: finished
expect:
  sinks/o: [[1, 128]]
