# One row has a list of two billion items.
name: endless_list
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(cardinality(x)) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.endless_list
outcome: paused
mentions: ['halted: input `t`: decoding `t.parquet` needs over 512 MiB']
