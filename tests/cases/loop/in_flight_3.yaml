# Version i + 3 is made from version i + 2 and the results of iteration i.
name: in_flight_3
inputs:
  sales: sales/
loop:
  iterations: 25
  in_flight: 3
state:
  bar:
    start: SELECT 0 AS height, 0 AS made_by
    next: SELECT b.height + (o.n - 60) // 9, $iteration FROM bar b CROSS JOIN over_bar o
steps:
  over_bar: SELECT count(*) AS n FROM sales s CROSS JOIN bar b WHERE s.qty > b.height
sinks:
  over_bar: {from: over_bar}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
