# Only the last claim has the quota that cannot be cast. It is far past every other quota, but no shortlist may drop it.
name: cast_of_a_quota
inputs: {claims: claims/}
loop: {iterations: 3}
state:
  quotas: {start: "SELECT 0 AS k, 4 AS most UNION ALL SELECT 1 AS k, -3000000000 AS most"}
steps:
  ranked: SELECT id, k, rank() OVER (ORDER BY id + $iteration) AS place FROM claims
  queue: SELECT r.id FROM ranked r JOIN quotas q ON q.k = r.k WHERE r.place <= CAST(q.most AS INTEGER)
sinks: {queue: {from: queue}}
---
data:
  claims/: SELECT i AS id, CASE WHEN i = 299 THEN 1 ELSE 0 END AS k FROM range(300) t(i)
fails_at: 1
mentions: [queue, cast]
