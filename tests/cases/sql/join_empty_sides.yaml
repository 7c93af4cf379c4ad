# Every kind of join with nothing on one side.
name: join_empty_sides
inputs:
  sales: sales/
  nothing: nothing/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  inner_rows: SELECT v.id, n.label FROM v INNER JOIN nothing n ON n.shop_id = v.shop_id
  left_rows: SELECT v.id, n.label FROM v LEFT JOIN nothing n ON n.shop_id = v.shop_id
  right_rows: SELECT v.id, n.label FROM v RIGHT JOIN nothing n ON n.shop_id = v.shop_id
  full_rows: SELECT v.id, n.label FROM v FULL JOIN nothing n ON n.shop_id = v.shop_id
  anti_rows: SELECT v.id FROM v LEFT ANTI JOIN nothing n ON n.shop_id = v.shop_id
  cross_rows: SELECT v.id, n.label FROM v CROSS JOIN nothing n
  empty_left: SELECT n.label, v.id FROM nothing n RIGHT JOIN v ON n.shop_id = v.shop_id
sinks:
  inner_rows: {from: inner_rows}
  left_rows: {from: left_rows}
  right_rows: {from: right_rows}
  full_rows: {from: full_rows}
  anti_rows: {from: anti_rows}
  cross_rows: {from: cross_rows}
  empty_left: {from: empty_left}
---
data:
  nothing/: SELECT i AS id, i AS shop_id, 'x' AS label, i * 1e0 AS price FROM range(0) t(i)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
