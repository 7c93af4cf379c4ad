# A branch that is not taken raises no error.
name: case_guards_errors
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
  out: |
    SELECT id, CASE WHEN shop_id <> 0 THEN qty // shop_id ELSE -1 END AS a, qty // nullif(shop_id, 0) AS b, CASE WHEN
    id < 2 THEN id * 9223372036854775807 ELSE 0 END AS c, CASE WHEN shop_id = 0 THEN 0 WHEN qty % shop_id = 0 THEN 1
    ELSE 2 END AS d FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
