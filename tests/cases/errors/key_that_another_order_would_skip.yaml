# The row of `a` whose key is an error matches nothing in `c`. A first plan that avoids the cross join must still notice it.
name: key_that_another_order_would_skip
inputs: {a: a/, b: b/, c: c/}
loop: {iterations: 1}
steps:
  shown: SELECT a.id FROM c, b, a WHERE c.id = a.id AND b.k = 10 // a.x AND c.id > 0
sinks: {shown: {from: shown}}
---
data:
  a/: SELECT i AS id, i % 1000 AS x FROM range(1000) t(i)
  b/: SELECT i AS k FROM range(100) t(i)
  c/: SELECT i AS id FROM range(1, 4) t(i)
fails_at: 1
mentions: [zero]
