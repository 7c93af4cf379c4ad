# The equality of `a` and `b` is in the `ON` of a later join, which has no pairs. As a key, its error would make a failed row.
name: later_on_gives_no_key
inputs: {a: a/, b: b/}
loop: {iterations: 1}
steps:
  shown: SELECT a.id FROM a CROSS JOIN b JOIN b c ON 10 // a.x = b.y AND c.k = b.k + 7
  matched: SELECT a.id FROM a CROSS JOIN b JOIN b c ON a.x + 2 = b.k AND c.k = b.k
sinks: {shown: {from: shown}, matched: {from: matched}}
---
data:
  a/: SELECT i + 1 AS id, 2 * i AS x FROM range(2) t(i)
  b/: SELECT 2 * i AS k, 5::BIGINT AS y FROM range(1, 3) t(i)
