# No row is left to have an error for a key. In `gated` and `shut`, a condition without a column drops such rows.
name: commas_join_in_the_order_written
inputs: {a: a/, b: b/}
loop: {iterations: 2}
steps:
  none: SELECT y FROM b WHERE k > 9
  shares: SELECT id, 10 // x AS share FROM a
  computed: SELECT id FROM a, none e, b WHERE 10 // a.x = b.k AND e.y = b.y
  stored: SELECT id FROM shares s, none e, b WHERE s.share = b.k AND e.y = b.y
  gated: SELECT b.k FROM b, b c, a WHERE b.k = c.k AND c.y = 10 // a.x AND $iteration > 2
  shut: SELECT b.k FROM b LEFT JOIN a ON b.y = 10 // a.x WHERE 1 = 0
sinks: {shut: {from: shut}, computed: {from: computed}, stored: {from: stored}, gated: {from: gated}}
---
data:
  a/: SELECT i + 1 AS id, 2 * i AS x FROM range(2) t(i)
  b/: SELECT 2 * i AS k, 5::BIGINT AS y FROM range(1, 3) t(i)
