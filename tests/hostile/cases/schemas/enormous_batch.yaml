# A stream's second batch has more files than a worker can list.
inputs: {t: "@folders@{iteration}/"}
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
---
make: parquet.enormous_second_batch
outcome: paused
mentions: ["takes the lists of the inputs' files over"]
most_mib: 768
repeat: {folders: ["@name@/", 14], name: [d, 250]}
