# A join condition was forgotten, so the window has 400 million rows.
inputs: {claims: claims/}
loop:
  iterations: 3
  until: SELECT max(r) = 0 FROM (SELECT rank() OVER (ORDER BY a.v - b.v) AS r FROM t a, t b)
state:
  t:
    start: SELECT claim_id AS k, amount_cents AS v FROM claims WHERE claim_id < 20000
    next: SELECT k, v + 1 FROM t
steps:
  s: SELECT count(*) AS n FROM t
sinks:
  o: {from: s}
---
outcome: paused
mentions: [too little room]
