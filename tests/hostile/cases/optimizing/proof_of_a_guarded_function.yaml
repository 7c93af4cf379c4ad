# Three notes in a thousand have 300 kB, and would take minutes each. The guard leaves them out in every version.
name: proof_of_a_guarded_function
inputs: {claims: claims/}
loop: {iterations: 50, until: SELECT longest >= 20011 FROM control}
state:
  control:
    start: SELECT 20000 AS longest
    next: SELECT longest + CASE WHEN distance > 0 THEN 1 ELSE 0 END FROM control, total
steps:
  total: >
    SELECT sum(CASE WHEN is_audited AND length(notes) < longest THEN levenshtein(notes, reverse(notes)) END) AS distance
    FROM claims, control
sinks:
  total: {from: total}
---
make: optimizing.a_few_long_notes
outcome: finished
falls_back: false
expect:
  sinks/total: [[1, 7906], [2, 7906], [3, 7906], [4, 7906], [5, 7906], [6, 7906], [7, 7906], [8, 7906], [9, 7906], [10, 7906], [11, 7906], [12, 7906]]
