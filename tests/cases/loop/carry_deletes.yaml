# `delete` comes before `update`, and both see the table as it was. Its keys may repeat, be NULL or be absent.
name: carry_deletes
inputs:
  today: days/{iteration}/
loop:
  iterations: 20
  in_flight: 3
carry:
  seen:
    key: [tag, account]
    start: SELECT 0 AS n, 3 AS account, 'k0' AS tag, 0 AS day
    update: |
      SELECT c.n + coalesce(s.n, 0), c.account, c.tag, $iteration
      FROM counts c LEFT JOIN seen s ON s.tag = c.tag AND s.account = c.account
    delete: |
      SELECT tag, account FROM stale UNION ALL SELECT tag, account FROM stale
      UNION ALL SELECT NULL, 1 UNION ALL SELECT 'absent', 1
  shrinking:
    key: [n]
    start: SELECT n FROM (VALUES (1), (2), (3), (5), (8)) t(n)
    delete: SELECT $iteration
steps:
  counts: SELECT tag, account, count(*) AS n FROM today GROUP BY 1, 2
  stale: SELECT * FROM seen WHERE day < $iteration - 2
sinks:
  seen: {from: seen}
  shrinking: {from: shrinking}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 20 AS batch, i * 7 % 17 AS account, 'k' || (i * 3 % 11) AS tag FROM range(800) t(i)
