# The equality is a key wherever it stands, so the row with an error is paired although `none` is empty.
name: key_after_a_subquery
inputs: {a: a/, b: b/}
loop: {iterations: 1}
steps:
  none: SELECT y FROM b WHERE k > 9
  shown: SELECT id FROM a, none e WHERE id IN (SELECT k - 1 FROM b) AND 10 // a.x = e.y
sinks: {shown: {from: shown}}
---
data:
  a/: SELECT i + 1 AS id, 2 * i AS x FROM range(2) t(i)
  b/: SELECT 2 * i AS k, 5::BIGINT AS y FROM range(1, 3) t(i)
fails_at: 1
mentions: [zero]
