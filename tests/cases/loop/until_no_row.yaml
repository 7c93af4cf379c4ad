# No row counts as false, and until may read $iteration.
name: until_no_row
inputs:
  sales: sales/
loop:
  iterations: 20
  in_flight: 2
  until: SELECT true FROM bar WHERE $iteration = 6
state:
  bar:
    start: SELECT 0 AS height, 0 AS made_by
    next: SELECT b.height + (o.n - 60) // 9, $iteration FROM bar b CROSS JOIN over_bar o
steps:
  over_bar: SELECT count(*) AS n FROM sales s CROSS JOIN bar b WHERE s.qty > b.height
  final: SELECT id, $iteration AS i FROM sales WHERE $last AND id < 4
sinks:
  over_bar: {from: over_bar}
  final: {from: final}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
