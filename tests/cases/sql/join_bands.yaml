# Joins of many rows with a few, by a condition alone. The bands fit at first, and later overlap or leave gaps.
name: join_bands
inputs:
  t: t/
loop:
  iterations: 5
state:
  bands:
    start: SELECT * FROM (VALUES ('low', 0, 30, [1]), (NULL, 30, 70, NULL), ('high', 70, 100, [2, 3])) AS b(band, lo, hi, tags)
    next: SELECT band, lo + 3, nullif(hi + 7 - 5 * $iteration, 69), tags FROM bands WHERE $iteration < 4
steps:
  inner_join: SELECT i, band, tags FROM t JOIN bands ON x >= lo AND x < hi
  left_join: SELECT i, band, lo FROM t LEFT JOIN bands ON y >= lo AND y < hi
  full_join: SELECT i, band, lo FROM t FULL JOIN bands ON x * 2 < hi - 70
  marked: SELECT i, EXISTS (SELECT 1 FROM bands WHERE x BETWEEN lo AND hi - 9) AS found FROM t
  anti_join: SELECT i FROM t WHERE NOT EXISTS (SELECT 1 FROM bands WHERE y > lo AND y < hi)
  by_text: SELECT i, band FROM t JOIN bands ON strpos(s, band) > 0
sinks:
  inner_join: {from: inner_join}
  left_join: {from: left_join}
  full_join: {from: full_join}
  marked: {from: marked}
  anti_join: {from: anti_join}
  by_text: {from: by_text}
---
data:
  t/: >
    SELECT i, i * 37 % 100 AS x, nullif(i % 100, 50) AS y, ['slow', 'high and low', NULL, ''][1 + i % 4] AS s
    FROM range(4000) t(i)
