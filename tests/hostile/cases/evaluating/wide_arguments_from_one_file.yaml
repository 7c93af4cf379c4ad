# The arguments of one batch take 160 MB. From many small files each batch would have far fewer rows.
name: wide_arguments_from_one_file
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT length(max(repeat(notes, 24))) AS letters FROM claims
sinks:
  o: {from: s}
---
make: optimizing.one_file_of_notes
outcome: finished
falls_back: false
expect:
  sinks/o: [[1, 5040]]
