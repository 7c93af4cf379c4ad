# An honest model: one CASE for each of 500 trees, with 16 leaves each.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  scored: SELECT claim_id, 0@TREES@ AS risk FROM claims
  o: SELECT claim_id, risk FROM scored ORDER BY risk DESC, claim_id LIMIT 1
sinks: {o: {from: o}}
---
data:
  claims/: SELECT range AS claim_id, range * 100 AS amount_cents FROM range(50)
repeat:
  TREES:
    - " + CASE WHEN amount_cents < 700.5{n} THEN CASE WHEN claim_id < 4 THEN CASE WHEN amount_cents < 100.5{n} THEN
      CASE WHEN claim_id < 1 THEN 0 ELSE 1 END ELSE CASE WHEN claim_id < 3 THEN 2 ELSE 3 END END ELSE CASE WHEN
      amount_cents < 500.5{n} THEN CASE WHEN claim_id < 5 THEN 4 ELSE 5 END ELSE CASE WHEN claim_id < 7 THEN 6 ELSE
      7 END END END ELSE CASE WHEN claim_id < 12 THEN CASE WHEN amount_cents < 900.5{n} THEN CASE WHEN claim_id < 9
      THEN 8 ELSE 9 END ELSE CASE WHEN claim_id < 11 THEN 10 ELSE 11 END END ELSE CASE WHEN amount_cents < 1300.5{n}
      THEN CASE WHEN claim_id < 13 THEN 12 ELSE 13 END ELSE CASE WHEN claim_id < 15 THEN 14 ELSE 15 END END END END"
    - 500
outcome: finished
expect: {sinks/o: [[1, 15, 7500]]}
requests: [{path: /v1/runs/bad/explain, status: 200}, {path: /v1/runs/bad/tables, status: 200}]
