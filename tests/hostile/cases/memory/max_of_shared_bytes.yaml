# Each of 100,000 groups would keep its own copy of 50 kB that it has been joined to.
name: max_of_shared_bytes
inputs: {claims: claims/, regions: regions/}
loop: {iterations: 1}
steps:
  by_claim: SELECT claim_id, max(terms) AS terms FROM claims JOIN regions USING (region) GROUP BY claim_id
  s: SELECT count(*) AS n, count(DISTINCT terms) AS kinds FROM by_claim
sinks:
  o: {from: s}
---
data:
  claims: SELECT i AS claim_id, i % 64 AS region FROM range(100000) t(i)
  regions: SELECT i AS region, repeat(md5(i::TEXT), 1600)::BLOB AS terms FROM range(64) t(i)
outcome: paused
mentions: ['too little room']
most_mib: 900
