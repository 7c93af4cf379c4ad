# A function is tried on all entries of a dictionary, also on the one that the guard leaves out. That must not use up
# the time of the honest call after it.
name: guarded_function_of_a_dictionary
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  total: >
    SELECT
      sum(CASE WHEN length(notes) < 100 THEN levenshtein(notes, repeat('a', 200000)) END) FILTER (WHERE amount < 10) AS short,
      sum(CASE WHEN amount = 0 THEN levenshtein(repeat('a', 15000 + amount), repeat('b', 15000)) END) AS long
    FROM claims
sinks:
  total: {from: total}
---
make: optimizing.one_long_note_in_a_dictionary
outcome: finished
falls_back: false
expect:
  sinks/total: [[1, 1999995, 15000]]
