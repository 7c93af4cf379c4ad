# A ranking that the state cuts short. Lanes may drop only the rows that are past every quota of this version.
name: window_top_by_quota
inputs:
  t: t/
loop:
  iterations: 6
  in_flight: 2
state:
  quotas:
    start: SELECT g, CAST(nullif(g * 3 - 3, 6) AS INT) AS quota FROM t GROUP BY g
    next: SELECT g, $iteration * 37 % 50 - 15 + nullif(g, 2) FROM quotas WHERE $iteration <> 4
  control:
    start: SELECT 2 AS size
    next: SELECT size * 5 FROM control
steps:
  scored: SELECT i, g, (i * 7919 + $iteration * i) % 101 AS score FROM t
  by_quota: |
    SELECT r.* FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY score DESC, i) AS place FROM scored) r
    JOIN quotas q ON q.g = r.g WHERE r.place <= q.quota
  with_ties: |
    SELECT r.i, r.place FROM quotas q
    JOIN (SELECT *, rank() OVER (PARTITION BY g ORDER BY score) AS place FROM scored) r ON q.g = r.g AND q.quota > r.place
  by_size: SELECT i FROM scored QUALIFY row_number() OVER (ORDER BY score, i) <= (SELECT size FROM control)
  by_total: SELECT i FROM scored QUALIFY row_number() OVER (ORDER BY score, -i) <= (SELECT sum(quota) FROM quotas)
  beyond: |
    SELECT i FROM (SELECT i, row_number() OVER (ORDER BY -score, i) AS place FROM scored) r CROSS JOIN control
    WHERE place > size AND i % 100 = 0
  ranked_once: |
    SELECT i FROM (SELECT i, g, row_number() OVER (PARTITION BY g ORDER BY i) AS place FROM t) r
    JOIN quotas q ON q.g = r.g AND r.place <= q.quota
sinks:
  by_quota: {from: by_quota}
  with_ties: {from: with_ties}
  by_size: {from: by_size}
  by_total: {from: by_total}
  beyond: {from: beyond}
  ranked_once: {from: ranked_once}
---
data:
  t/: SELECT i, i % 5 AS g FROM range(30000) t(i)
