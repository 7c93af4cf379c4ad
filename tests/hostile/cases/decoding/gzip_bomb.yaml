# A page says that it has 8 bytes, and decompresses to 4 GiB.
name: gzip_bomb
inputs: {t: t.parquet}
loop: {iterations: 1}
steps:
  s: |
    SELECT max(x) AS x FROM t
sinks:
  o: {from: s}
---
make: parquet.gzip_bomb
outcome: paused
mentions: ['halted: input `t`: decoding `t.parquet` needs over 512 MiB']
