# In so short a loop the groups are numbered, and no plan has room for them.
name: numbered_groups
inputs: {claims: claims/}
loop: {iterations: 8, until: SELECT cutoff >= 103 FROM control}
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
outcome: paused
mentions: ['too little room: step .spreads.']
most_mib: 900
