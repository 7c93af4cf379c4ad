# A dictionary of one entry says that it has two billion.
name: claims_a_huge_dictionary
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(x) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.claims_a_huge_dictionary
outcome: paused
mentions: ['halted: input `t`: decoding `t.parquet` needs over 512 MiB']
