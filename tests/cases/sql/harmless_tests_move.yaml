# A test that cannot fail may move ahead of others, or below a join. One that can overflow must stay behind its guard.
name: harmless_tests_move
inputs:
  t: t/
  u: u/
loop:
  iterations: 3
steps:
  reordered: SELECT i FROM t WHERE strpos(lower(s), 'b') > 0 AND n * 1000 > 7000 * $iteration
  guarded: SELECT i FROM t WHERE abs(n) < 1000 AND CAST(n AS BIGINT) * n * n > $iteration
  joined: |
    SELECT i FROM t JOIN u ON u.k = t.i
    WHERE substr(s, 2, 1) = 'B' AND n * 10000000000 > 0 AND substr(s, 1, n) <> ''
sinks:
  reordered: {from: reordered}
  guarded: {from: guarded}
  joined: {from: joined}
---
data:
  t/: >
    SELECT i, CAST(CASE i % 10 WHEN 0 THEN 2147483647 WHEN 5 THEN -2147483647 ELSE i END AS INTEGER) AS n,
    ['aBc', 'xyz', NULL][1 + i % 3] AS s FROM range(200) t(i)
  u/: SELECT i AS k FROM range(200) t(i) WHERE i % 5 <> 0
