# The lists of `rules_hit` are written only when they are read, and only for the rows that are left.
name: hits_read_late
inputs:
  t: t/
  u: u/
loop:
  iterations: 4
state:
  rules:
    start: SELECT * FROM (VALUES (7, 'x % 3 = 0', 3), (2, 'y > 4', 5), (-1, 'x < 100', 1)) AS r(rule_id, predicate, weight)
    next: SELECT * FROM rules WHERE rule_id > $iteration * 3 - 1
steps:
  scored: SELECT x, y, rule_score(rules) AS score, rules_hit(rules) AS reasons FROM t
  few: SELECT x, reasons FROM scored WHERE x % 101 = 0
  most: SELECT reasons, count(*) AS n FROM scored WHERE x % 101 <> 0 GROUP BY reasons
  outer_join: SELECT k, reasons FROM u LEFT JOIN scored ON x = k
  measured: |
    SELECT array_length(rules_hit(rules)) AS hits, array_has(rules_hit(rules), 2) AS has, array_has(rules_hit(rules), 3) AS lacks,
           count(*) AS n
    FROM t GROUP BY 1, 2, 3
  items: SELECT unnest(rules_hit(rules)) AS rule_id, y FROM t
  some_items: SELECT rule_id, count(*) AS n FROM items WHERE y IS NULL AND rule_id > 0 GROUP BY rule_id
sinks:
  few: {from: few}
  most: {from: most, order_by: [n]}
  outer_join: {from: outer_join}
  measured: {from: measured}
  some_items: {from: some_items}
---
data:
  t/: SELECT i AS x, nullif(i % 7, 1) AS y FROM range(5000) t(i)
  u/: SELECT i // 2 * 333 AS k FROM range(40) t(i)
