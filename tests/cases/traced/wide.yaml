# Sixteen iterations at once, each of which shuffles a batch twice and updates a carried table: many markers in flight.
name: wide
inputs:
  gate: gate/{iteration}/
loop:
  iterations: 60
  in_flight: 16
state:
  clock:
    start: SELECT 1 AS chain
    next: SELECT (c.chain * 31 + t.total) % 1000003 FROM clock c CROSS JOIN total t
carry:
  ledger:
    key: [bucket]
    start: SELECT 0 AS bucket, 0 AS total
    update: SELECT b.bucket, coalesce(l.total, 0) + b.total FROM buckets b LEFT JOIN ledger l ON l.bucket = b.bucket
steps:
  keyed: SELECT (g.x + c.chain) % 1000 AS k, sum(g.x) AS total FROM gate g CROSS JOIN clock c GROUP BY 1
  buckets: SELECT (k + total) % 100 AS bucket, sum(total) AS total FROM keyed GROUP BY 1
  total: SELECT sum(total * bucket) AS total FROM buckets
  so_far: SELECT * FROM ledger
sinks:
  buckets: {from: buckets}
  so_far: {from: so_far}
---
data:
  gate/{iteration}/: SELECT 1 + i % 60 AS batch, i * 7919 % 100003 AS x FROM range(120000) t(i)
