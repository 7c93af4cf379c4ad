# The exact sums of squares of such values take a kilobyte, and each group has twenty.
name: deviations_of_extreme_values
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  terms: SELECT claim_id * 5 + r.value AS k, v FROM claims, range(5) r, (VALUES (1e150), (1e0), (1e-150)) t(v)
  totals: SELECT k, @calls@ 0 AS total FROM terms GROUP BY k
  s: SELECT count(*) AS n, max(total) AS most FROM totals
sinks:
  o: {from: s}
---
repeat: {calls: ['stddev(v * {n}.5) + ', 20]}
outcome: paused
mentions: ['too little room']
most_mib: 900
