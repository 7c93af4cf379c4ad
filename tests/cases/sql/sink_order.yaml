# A sink is ordered by order_by, NULLs last, then by the remaining columns. Equal rows all stay.
name: sink_order
inputs:
  sales: sales/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  rows_out: SELECT qty % 5 AS r, colour, paid, price FROM v
  sorted: SELECT id, qty FROM v ORDER BY qty DESC
sinks:
  by_text: {from: rows_out, order_by: [colour]}
  by_two: {from: rows_out, order_by: [paid, price]}
  by_default: {from: rows_out}
  not_the_steps_order: {from: sorted, order_by: [id]}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
