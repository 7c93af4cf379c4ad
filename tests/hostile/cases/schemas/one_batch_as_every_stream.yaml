# A stream whose second batch has 8,000 files with long names is named 256 times.
inputs:
@inputs@
loop: {iterations: 2}
steps:
  s: "@counts@ SELECT 0"
sinks:
  o: {from: s}
---
make: parquet.many_files_in_the_second_batch
outcome: paused
mentions: ["takes the lists of the inputs' files over"]
most_mib: 768
repeat:
  inputs: ["  i{n}: '{iteration}/'\n", 256]
  counts: ["SELECT count(*) AS n FROM i{n} UNION ALL ", 256]
