# Integer division and remainder truncate toward zero; NULL spreads.
name: arithmetic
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
    SELECT id, qty + 1 AS a, qty * -3 AS b, qty // 7 AS c, qty % 7 AS d, -qty AS e, qty // -4 AS f, qty % -4 AS g, qty
    // 8 AS h, qty * price AS i, qty / 2.0 AS j FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
