# A valid workflow of 27 steps. Written in terms of the input, the order of its LIMIT would have 3^25 terms.
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s0: SELECT claim_id AS id, amount_cents * 1.0 + $iteration AS s FROM claims
  s1: SELECT id, CASE WHEN s > 1.0 THEN s * 0.9 ELSE s END AS s FROM s0
  s2: SELECT id, CASE WHEN s > 2.0 THEN s * 0.9 ELSE s END AS s FROM s1
  s3: SELECT id, CASE WHEN s > 3.0 THEN s * 0.9 ELSE s END AS s FROM s2
  s4: SELECT id, CASE WHEN s > 4.0 THEN s * 0.9 ELSE s END AS s FROM s3
  s5: SELECT id, CASE WHEN s > 5.0 THEN s * 0.9 ELSE s END AS s FROM s4
  s6: SELECT id, CASE WHEN s > 6.0 THEN s * 0.9 ELSE s END AS s FROM s5
  s7: SELECT id, CASE WHEN s > 7.0 THEN s * 0.9 ELSE s END AS s FROM s6
  s8: SELECT id, CASE WHEN s > 8.0 THEN s * 0.9 ELSE s END AS s FROM s7
  s9: SELECT id, CASE WHEN s > 9.0 THEN s * 0.9 ELSE s END AS s FROM s8
  s10: SELECT id, CASE WHEN s > 10.0 THEN s * 0.9 ELSE s END AS s FROM s9
  s11: SELECT id, CASE WHEN s > 11.0 THEN s * 0.9 ELSE s END AS s FROM s10
  s12: SELECT id, CASE WHEN s > 12.0 THEN s * 0.9 ELSE s END AS s FROM s11
  s13: SELECT id, CASE WHEN s > 13.0 THEN s * 0.9 ELSE s END AS s FROM s12
  s14: SELECT id, CASE WHEN s > 14.0 THEN s * 0.9 ELSE s END AS s FROM s13
  s15: SELECT id, CASE WHEN s > 15.0 THEN s * 0.9 ELSE s END AS s FROM s14
  s16: SELECT id, CASE WHEN s > 16.0 THEN s * 0.9 ELSE s END AS s FROM s15
  s17: SELECT id, CASE WHEN s > 17.0 THEN s * 0.9 ELSE s END AS s FROM s16
  s18: SELECT id, CASE WHEN s > 18.0 THEN s * 0.9 ELSE s END AS s FROM s17
  s19: SELECT id, CASE WHEN s > 19.0 THEN s * 0.9 ELSE s END AS s FROM s18
  s20: SELECT id, CASE WHEN s > 20.0 THEN s * 0.9 ELSE s END AS s FROM s19
  s21: SELECT id, CASE WHEN s > 21.0 THEN s * 0.9 ELSE s END AS s FROM s20
  s22: SELECT id, CASE WHEN s > 22.0 THEN s * 0.9 ELSE s END AS s FROM s21
  s23: SELECT id, CASE WHEN s > 23.0 THEN s * 0.9 ELSE s END AS s FROM s22
  s24: SELECT id, CASE WHEN s > 24.0 THEN s * 0.9 ELSE s END AS s FROM s23
  s25: SELECT id, CASE WHEN s > 25.0 THEN s * 0.9 ELSE s END AS s FROM s24
  o: SELECT id FROM s25 ORDER BY s DESC LIMIT 2
sinks: {o: {from: o}}
---
data:
  claims/: SELECT range AS claim_id, range * 100 AS amount_cents FROM range(50)
outcome: finished
expect: {sinks/o: [[1, 48], [1, 49]]}
