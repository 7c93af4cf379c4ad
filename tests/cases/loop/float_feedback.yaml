# Float sums of very different magnitudes, fed back, in groups, in windows and over the whole table. Any dependence
# on the order of the rows shows in the last bits.
name: float_feedback
inputs:
  terms: terms/
loop:
  iterations: 8
  in_flight: 2
state:
  scale:
    start: SELECT 1.1 AS factor
    next: SELECT 1 + total / (mean_size * 100000) FROM whole
steps:
  scaled: SELECT id, g, label, x * factor AS x FROM terms CROSS JOIN scale
  whole: SELECT sum(x) AS total, avg(abs(x)) AS mean_size FROM scaled
  groups: SELECT g, sum(x) AS total, avg(x) AS mean, sum(exp(-abs(x))) AS near_zero FROM scaled GROUP BY g
  labels: SELECT label, sum(x) AS total, avg(id / 7.0) AS mean FROM scaled GROUP BY label
  windows: |
    SELECT id, sum(x) OVER (PARTITION BY g) AS total, avg(x) OVER (PARTITION BY g ORDER BY id // 5000) AS running
    FROM scaled
  samples: SELECT * FROM windows WHERE id % 997 = 0
sinks:
  whole: {from: whole}
  groups: {from: groups, order_by: [g]}
  labels: {from: labels, order_by: [label]}
  samples: {from: samples, order_by: [id]}
---
data:
  terms/: |
    SELECT i AS id, i * i % 37 AS g, 'k' || (i % 1201) AS label, (0.3e0 + sin(i)) * pow(10, i % 13 - 6) AS x
    FROM range(50000) t(i)
