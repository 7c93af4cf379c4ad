# A folder has more files than a worker can list.
inputs: {t: "@folders@2/"}
loop: {iterations: 2}
steps:
  s: SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
---
make: parquet.enormous_second_batch
outcome: refused
mentions: ["takes the lists of the inputs' files over"]
most_mib: 768
repeat: {folders: ["@name@/", 14], name: [d, 250]}
