# Each subquery has an error for a key or a partition, but only for the outer row whose `x` is 0.
name: error_stays_with_its_outer_row
inputs: {a: a/, b: b/}
loop: {iterations: 2}
steps:
  per_row: |
    SELECT id, x,
           (SELECT count(*) FROM b WHERE b.k IN (SELECT c.k // a.x FROM b c)) AS listed,
           (SELECT max(r) FROM (SELECT row_number() OVER (PARTITION BY b.k // a.x ORDER BY b.k) AS r FROM b) t) AS placed,
           (SELECT count(*) FROM b JOIN (SELECT k // a.x AS k FROM b) c ON b.k = c.k) AS paired,
           (SELECT count(*) FROM b FULL JOIN (SELECT k // a.x AS k FROM b) c ON b.k = c.k) AS padded
    FROM a
  shown: SELECT * FROM per_row WHERE x <> 0 OR $iteration = 2
sinks: {shown: {from: shown}}
---
data:
  a/: SELECT i + 1 AS id, 2 * i AS x FROM range(2) t(i)
  b/: SELECT 2 * i AS k, 5::BIGINT AS y FROM range(1, 3) t(i)
fails_at: 2
mentions: [zero]
