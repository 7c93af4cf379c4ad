# An exact sum of floats from 1e-300 to 1e300 takes hundreds of bytes, and each of two million groups has ten.
name: sums_of_floats_of_all_sizes
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  terms: SELECT claim_id * 20 + r.value AS k, v FROM claims, range(20) r, (VALUES (1e300), (1e0), (1e-300)) t(v)
  totals: SELECT k, @sums@ 0 AS total FROM terms GROUP BY k
  s: SELECT count(*) AS n, max(total) AS most FROM totals
sinks:
  o: {from: s}
---
repeat: {sums: ['sum(v * {n}.5) + ', 10]}
outcome: paused
mentions: ['too little room']
most_mib: 900
