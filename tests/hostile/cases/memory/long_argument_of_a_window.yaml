# The argument has 120 terms, and the one partition three million rows. Its rows fit, but not a column for each term.
name: long_argument_of_a_window
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: |
    SELECT count(earlier) AS n, count(*) FILTER (WHERE earlier < score) AS rising
    FROM (SELECT lag(@terms@ 0, 1000) OVER (ORDER BY id) AS earlier, 120 * sqrt(id) AS score FROM claims)
sinks:
  o: {from: s}
---
data: {claims: SELECT i AS id FROM range(3000000) t(i)}
repeat: {terms: ['sqrt(id + {n}.5) + ', 120]}
outcome: finished
expect: {sinks/o: [[1, 2999000, 2999000]]}
most_mib: 640
