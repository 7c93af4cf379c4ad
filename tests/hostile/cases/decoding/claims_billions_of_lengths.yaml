# A page of texts says that it has two billion lengths.
name: claims_billions_of_lengths
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(length(x)) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.claims_billions_of_lengths
outcome: paused
mentions: ['halted: input `t`: decoding `t.parquet` needs over 512 MiB']
