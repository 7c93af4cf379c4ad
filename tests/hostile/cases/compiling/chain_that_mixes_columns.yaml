# A valid workflow. The planner would like to compute `a` once, before the loop, as one expression of 2^24 terms.
inputs: {claims: claims/}
loop: {iterations: 2}
steps:
  s0: SELECT claim_id AS id, CAST(amount_cents AS DOUBLE) AS a, CAST(claim_id AS DOUBLE) AS b, $iteration AS i FROM claims
  s1: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s0
  s2: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s1
  s3: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s2
  s4: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s3
  s5: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s4
  s6: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s5
  s7: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s6
  s8: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s7
  s9: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s8
  s10: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s9
  s11: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s10
  s12: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s11
  s13: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s12
  s14: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s13
  s15: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s14
  s16: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s15
  s17: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s16
  s18: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s17
  s19: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s18
  s20: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s19
  s21: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s20
  s22: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s21
  s23: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s22
  s24: SELECT id, a + b AS a, a - b AS b, i + 1 AS i FROM s23
  o: SELECT id, i FROM s24 WHERE sqrt(a) > 4450 + i
sinks: {o: {from: o}}
---
data:
  claims/: SELECT range AS claim_id, range * 100 AS amount_cents FROM range(50)
outcome: finished
expect: {sinks/o: [[1, 49, 25], [2, 49, 26]]}
