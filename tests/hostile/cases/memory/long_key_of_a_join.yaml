# Likewise, the key of a join's table has 120 terms.
name: long_key_of_a_join
inputs: {claims: claims/}
loop: {iterations: 1}
state:
  t: {start: SELECT value AS k FROM range(1000000), next: SELECT k FROM t}
steps:
  s: SELECT count(*) AS n FROM claims JOIN t ON CAST(id AS DOUBLE) = floor(@terms@ 0) * 0 + k
sinks:
  o: {from: s}
---
data: {claims: SELECT i AS id FROM range(3000000) t(i)}
repeat: {terms: ['sqrt(k + {n}.5) + ', 120]}
outcome: finished
expect: {sinks/o: [[1, 1000000]]}
most_mib: 640
