# As written this is 20 rows. The two fixed tables, if they are joined first, give ten billion.
name: join_moved_out_of_the_loop
inputs: {claims: claims/, payments: payments/}
loop: {iterations: 20, until: SELECT min(provider) >= 5 FROM watched}
state:
  watched:
    start: SELECT 2 * value + 1 AS provider FROM range(20)
    next: SELECT provider + 2 AS provider FROM watched
steps:
  totals: |
    SELECT count(*) AS n, sum(c.cents + p.paid) AS cents
    FROM claims c JOIN watched w ON w.provider = c.provider JOIN payments p ON p.provider = c.provider
sinks:
  totals: {from: totals}
---
make: optimizing.unknown_providers
outcome: finished
falls_back: true
expect:
  sinks/totals: [[1, 20, 800], [2, 20, 880], [3, 20, 960]]
