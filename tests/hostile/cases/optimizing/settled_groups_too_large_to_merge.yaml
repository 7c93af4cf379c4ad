# A lane that is given settled groups holds them all, where it would otherwise stream.
name: settled_groups_too_large_to_merge
inputs: {claims: claims/}
loop: {iterations: 50, until: SELECT cutoff >= 103 FROM control}
state:
  control:
    start: SELECT 100 AS cutoff
    next: SELECT cutoff + CASE WHEN policies > 1000 THEN 1 ELSE 0 END FROM control, widest
steps:
  spreads: >
    SELECT policy_id @spreads@ FROM claims, control WHERE amount > cutoff GROUP BY policy_id
  widest: SELECT count(*) AS policies, CAST(round(greatest(0 @maxima@)) AS BIGINT) AS spread FROM spreads
sinks:
  widest: {from: widest}
---
repeat:
  spreads: [', stddev(amount) FILTER (WHERE day <= {n}) AS until_{n}', 60]
  maxima: [', max(until_{n})', 60]
make: optimizing.policies
outcome: finished
falls_back: false
expect:
  sinks/widest: [[1, 250000, 48312], [2, 250000, 48312], [3, 250000, 48312], [4, 250000, 48312]]
