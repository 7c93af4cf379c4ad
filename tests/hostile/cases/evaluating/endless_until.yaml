# It would count eight million million rows.
inputs: {claims: claims/}
loop:
  iterations: 3
  until: SELECT count(*) = 0 FROM t a, t b, t c
state:
  t:
    start: SELECT claim_id AS k, amount_cents AS v FROM claims WHERE claim_id < 20000
    next: SELECT k, v + 1 FROM t
steps:
  s: SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
---
outcome: running
