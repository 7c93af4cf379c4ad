# Batch 7 has a file that is not Parquet.
name: damaged_batch
inputs:
  today: days/{iteration}/
loop:
  iterations: 12
  in_flight: 3
steps:
  out: SELECT count(*) AS n, sum(cents) AS total FROM today
sinks:
  out: {from: out}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 12 AS batch, i AS id, i * 7 % 17 AS account, i * 37 % 101 AS cents, 'k' || (i * 3 % 11) AS tag
    FROM range(600) t(i)
  days/7/part-001.parquet:
    text: |
      PAR1 and then nothing of the kind
fails_at: 7
mentions: ["part-001"]
