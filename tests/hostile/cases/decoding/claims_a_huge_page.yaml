# A page of a few bytes says that it has 2 GiB.
name: claims_a_huge_page
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(x) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.claims_a_huge_page
outcome: paused
mentions: ['halted: input `t`: decoding `t.parquet` needs over 512 MiB']
