# An exact sum of floats from 1e-300 to 1e300 takes hundreds of bytes, and each of a million groups has ten.
name: sums_of_floats_of_all_sizes
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  terms: SELECT claim_id, v FROM claims CROSS JOIN (VALUES (1e300), (1e100), (1e0), (1e-100), (1e-300)) t(v)
  totals: SELECT claim_id, @sums@ 0 AS total FROM terms GROUP BY claim_id
  s: SELECT count(*) AS n, max(total) AS most FROM totals
sinks:
  o: {from: s}
---
root: synthetic:claims=1000000
repeat: {sums: ['sum(v * ({n} + 1.5)) + ', 10]}
outcome: paused
mentions: ['too little room']
most_mib: 900
