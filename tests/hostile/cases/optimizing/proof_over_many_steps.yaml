# One claim in 150 goes through the layers. A proof takes all claims through them, and holds the results of all layers.
name: proof_over_many_steps
inputs: {claims: claims/}
loop: {iterations: 12, until: SELECT cutoff >= 99353 FROM control}
state:
  control:
    start: SELECT 99350 AS cutoff, 0.5 AS rate
    next: SELECT cutoff + CASE WHEN claims > 0 THEN 1 ELSE 0 END, rate + 0.001 FROM control, totals
steps:
  layer_0: SELECT amount * rate AS bias @first@ FROM claims, control WHERE amount > cutoff
  layer_1: SELECT h0 AS bias @layer@ FROM layer_0
  layer_2: SELECT h0 AS bias @layer@ FROM layer_1
  layer_3: SELECT h0 AS bias @layer@ FROM layer_2
  layer_4: SELECT h0 AS bias @layer@ FROM layer_3
  layer_5: SELECT h0 AS bias @layer@ FROM layer_4
  layer_6: SELECT h0 AS bias @layer@ FROM layer_5
  layer_7: SELECT h0 AS bias @layer@ FROM layer_6
  layer_8: SELECT h0 AS bias @layer@ FROM layer_7
  layer_9: SELECT h0 AS bias @layer@ FROM layer_8
  layer_10: SELECT h0 AS bias @layer@ FROM layer_9
  layer_11: SELECT h0 AS bias @layer@ FROM layer_10
  layer_12: SELECT h0 AS bias @layer@ FROM layer_11
  layer_13: SELECT h0 AS bias @layer@ FROM layer_12
  layer_14: SELECT h0 AS bias @layer@ FROM layer_13
  layer_15: SELECT h0 AS bias @layer@ FROM layer_14
  layer_16: SELECT h0 AS bias @layer@ FROM layer_15
  totals: SELECT count(*) AS claims, CAST(round(0 @sums@) AS BIGINT) AS total FROM layer_16
sinks:
  totals: {from: totals}
---
repeat:
  first: [', amount * rate + {n} AS h{n}', 160]
  layer: [', greatest(h{n} * 0.9 - bias * 0.1, 0.0) AS h{n}', 160]
  sums: [' + sum(h{n})', 160]
make: optimizing.amounts
outcome: finished
falls_back: false
expect:
  sinks/totals: [[1, 3894, 507050043], [2, 3888, 507265472], [3, 3882, 507477834], [4, 3876, 507687130]]
