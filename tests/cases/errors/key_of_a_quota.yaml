# In iteration 3 the last claim has an error for the key by which it finds its quota. It is far past every quota, but
# it is paired with a row of errors, so the filter does not drop it. No shortlist may drop it either.
name: key_of_a_quota
inputs: {claims: claims/}
loop: {iterations: 5}
state:
  quotas: {start: "SELECT 1 AS k, 4 AS most"}
steps:
  ranked: SELECT id, rank() OVER (ORDER BY id + $iteration) AS place FROM claims
  queue: SELECT r.id FROM ranked r JOIN quotas q ON q.k = 1 + 0 // (r.id + $iteration * 1000 - 5999) WHERE r.place <= q.most
sinks: {queue: {from: queue}}
---
data:
  claims/: SELECT CASE WHEN i = 299 THEN 2999 ELSE i END AS id FROM range(300) t(i)
fails_at: 3
mentions: [queue, zero]
