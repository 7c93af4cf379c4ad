# Rows that an earlier step dropped raise no error in a later one.
name: filter_guards_errors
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
  kept: SELECT * FROM v WHERE shop_id <> 0
  out: SELECT id, qty // shop_id AS ratio FROM kept
  total: SELECT sum(1000 // shop_id) AS total FROM kept
sinks:
  out: {from: out}
  total: {from: total}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
