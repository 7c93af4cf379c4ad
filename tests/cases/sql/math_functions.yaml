# Floating-point functions.
name: math_functions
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
    SELECT id, abs(qty) AS a, abs(price) AS b, floor(price) AS c, ceil(price) AS d, round(price) AS e, round(price,
    1) AS f, sqrt(abs(price)) AS g, ln(1 + abs(price)) AS h, exp(price / 50) AS i, power(price, 2) AS j, 1 / (1 +
    exp(-qty / 10.0)) AS k, log10(abs(price) + 1) AS l FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
