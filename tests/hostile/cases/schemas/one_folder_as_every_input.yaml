# A folder of 8,000 files with long names is named 256 times.
inputs:
@inputs@
loop: {iterations: 1}
steps:
  s: SELECT count(*) AS n FROM i0
sinks:
  o: {from: s}
---
make: parquet.many_files
outcome: refused
mentions: ["the lists of the inputs' files take over"]
most_mib: 768
repeat: {inputs: ["  i{n}: parts/\n", 256]}
