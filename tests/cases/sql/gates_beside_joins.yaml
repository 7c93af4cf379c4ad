# Whatever is left out while a gate is shut is there when it opens, and for the readers that have none.
name: gates_beside_joins
inputs: {t: t/}
loop: {iterations: 4}
state:
  s: {start: SELECT 1 AS w, next: SELECT w + 2 FROM s}
steps:
  scored: SELECT id, k, (id * w + $iteration) % 17 AS v FROM t, s
  means: SELECT k, max(v) AS most, count(*) AS n FROM scored GROUP BY k
  crossed: SELECT id FROM scored JOIN means USING (k), s WHERE $last AND v + w > most
  above: SELECT id FROM scored WHERE $iteration = 2 AND v > (SELECT avg(v) FROM scored)
  among: SELECT id FROM scored a WHERE $last AND k NOT IN (SELECT k FROM means WHERE most < 16 AND k IS NOT NULL)
  either: SELECT id FROM scored WHERE ($last AND v > 15) OR ($iteration = 1 AND v < 1)
  apart: SELECT id, k, (id + w) % 5 AS v FROM t, s
  kept: SELECT a.id, b.v FROM (SELECT * FROM apart WHERE $last) a RIGHT JOIN (SELECT k, max(v * 2) AS v FROM apart GROUP BY k) b USING (k)
  padded: SELECT a.id, b.w FROM (SELECT id, id + $iteration AS v FROM t) a LEFT JOIN (SELECT w FROM s WHERE $last) b ON a.v = b.w
sinks:
  crossed: {from: crossed}
  above: {from: above}
  among: {from: among}
  either: {from: either}
  kept: {from: kept}
  padded: {from: padded}
---
data:
  t/: SELECT i AS id, nullif(i % 13, 5) AS k FROM range(90) t(i)
