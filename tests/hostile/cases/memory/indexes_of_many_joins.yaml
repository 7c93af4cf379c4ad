# Each of 50 joins builds an index of its own over a state table of 14 MB.
name: indexes_of_many_joins
inputs: {claims: claims/}
loop: {iterations: 3}
state:
  t:
    start: SELECT value AS k, value * 2 AS v FROM range(900000)
    next: SELECT k, v + 1 FROM t
steps:
  s: |
    @joins@ SELECT 0 AS n
sinks:
  o: {from: s}
---
repeat:
  joins:
    - 'SELECT sum(t.v) AS n FROM claims c JOIN t ON c.claim_id * ({n} + 1) = (t.k * (7919 * {n} + 13)) % 100000007 UNION ALL '
    - 50
outcome: paused
mentions: ['too little room', 'it has come to about \d+ MiB at once']
most_mib: 900
