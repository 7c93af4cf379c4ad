# Clusters. Every claim goes to the nearest of eight centres, and those farthest from theirs are reviewed.
name: kmeans
inputs:
  claims: claims/
loop:
  iterations: 10
state:
  centres:
    start: SELECT k, k * 0.5 AS x, (k % 3) * 1.0 AS y, (k % 2) * 2.0 AS z FROM (VALUES (0), (1), (2), (3), (4), (5), (6), (7)) AS t(k)
    next: SELECT k, round(avg(x), 4), round(avg(y), 4), round(avg(z), 4) FROM nearest GROUP BY k
steps:
  points: SELECT claim_id, amount_cents / 100000.0 AS x, report_delay_days / 10.0 AS y, line_items / 3.0 AS z FROM claims
  distances: >
    SELECT p.*, c.k, (p.x - c.x) * (p.x - c.x) + (p.y - c.y) * (p.y - c.y) + (p.z - c.z) * (p.z - c.z) AS d
    FROM points p CROSS JOIN centres c
  nearest: >
    SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY claim_id ORDER BY d, k) AS place FROM distances) t WHERE place = 1
  outliers: SELECT claim_id, k, d FROM nearest ORDER BY d DESC, claim_id LIMIT 100
sinks:
  review_queue: {from: outliers, order_by: [claim_id]}
