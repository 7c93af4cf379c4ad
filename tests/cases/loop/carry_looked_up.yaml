# Joins name the key in another order, with further keys and filters, while rows come and go and their texts change.
name: carry_looked_up
inputs:
  cases: cases/
loop:
  iterations: 12
  in_flight: 2
carry:
  file:
    key: [account, tag]
    start: SELECT account, tag, band, 'open' AS status, 0 AS n FROM cases
    update: |
      SELECT c.account, c.tag, c.band, 'seen in iteration ' || $iteration, coalesce(f.n, 0) + 1
      FROM due c LEFT JOIN file f ON f.tag = c.tag AND f.band = c.band AND f.account = c.account AND f.n < 2
    delete: SELECT account, tag FROM cases WHERE account % 23 = $iteration
  scores:
    key: [id]
    start: SELECT id, band, tag, cents FROM cases
    update: SELECT id, band, tag, (cents + total) % 1009 FROM scores JOIN by_band USING (band, tag)
steps:
  due: SELECT * FROM cases WHERE id % 40 = $iteration % 4
  by_band: SELECT band, tag, sum(cents) AS total FROM scores GROUP BY band, tag
  unseen: SELECT id FROM due d WHERE NOT EXISTS (SELECT 1 FROM file f WHERE f.tag = d.tag AND f.account = d.account AND n > 0)
  known: SELECT id, status FROM file f JOIN due d ON d.band = f.band AND d.tag = f.tag AND d.account = f.account WHERE n <> 1
  statuses: SELECT status, count(*) AS files, sum(n) AS n FROM file GROUP BY status
sinks:
  by_band: {from: by_band}
  unseen: {from: unseen}
  known: {from: known}
  statuses: {from: statuses}
---
data:
  cases/: |
    SELECT i AS id, i // 3 AS account, 'k' || (i % 3) AS tag, nullif(i % 7, 0) AS band, i * 37 % 101 AS cents FROM range(3000) t(i)
