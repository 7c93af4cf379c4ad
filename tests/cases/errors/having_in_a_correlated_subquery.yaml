# For the outer row without a match, the first condition is NULL, which counts as false.
name: having_in_a_correlated_subquery
inputs: {a: a/, b: b/}
loop: {iterations: 1}
steps:
  both_at_once: SELECT id, (SELECT count(*) FROM b WHERE b.k = a.id HAVING max(y) > 0 AND 10 // count(*) > 1) AS n FROM a
  in_turn: |
    SELECT id, (SELECT n FROM (SELECT count(*) AS n FROM b WHERE b.k = a.id HAVING 10 // count(*) > 1) t WHERE n > 0) AS n
    FROM a
sinks: {both_at_once: {from: both_at_once}, in_turn: {from: in_turn}}
---
data:
  a/: SELECT i + 1 AS id, 2 * i AS x FROM range(2) t(i)
  b/: SELECT 2 * i AS k, 5::BIGINT AS y FROM range(1, 3) t(i)
