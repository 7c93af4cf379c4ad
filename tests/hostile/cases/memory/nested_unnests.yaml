# Each step holds a list of ten million numbers while the steps after it run.
name: nested_unnests
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s0: SELECT claim_id * 2 AS k FROM claims WHERE claim_id < 2
  s1: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s0
  s2: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s1
  s3: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s2
  s4: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s3
  s5: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s4
  s6: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s5
  s7: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s6
  s8: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s7
  s9: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s8
  s10: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s9
  s11: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s10
  s12: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s11
  s13: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s12
  s14: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s13
  s15: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s14
  s16: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s15
  s17: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s16
  s18: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s17
  s19: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s18
  s20: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s19
  s21: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s20
  s22: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s21
  s23: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s22
  s24: SELECT unnest(range(k % 2 + 10000000)) AS k FROM s23
  total: SELECT count(*) AS n FROM s24
sinks:
  o: {from: total}
---
outcome: paused
mentions: ['too little room']
most_mib: 900
