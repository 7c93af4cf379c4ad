# A valid file, of which one batch would copy a text of 1 MiB 16,000 times.
name: dictionary_that_falls_back
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(x) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.dictionary_that_falls_back
outcome: finished
expect:
  sinks/o: [[1, 16000]]
