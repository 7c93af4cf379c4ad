# IN lists with and without NULL, and ranges.
name: in_and_between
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
    SELECT id, qty IN (1, 8, 15) AS a, qty NOT IN (1, 8, NULL) AS b, colour IN ('red', '') AS c, colour NOT IN
    ('red', 'Blue', 'x', 'y', 'z') AS d, qty BETWEEN 0 AND 20 AS e, price NOT BETWEEN 1.5 AND 30 AS f, shop_id IN
    (qty, 2) AS g FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
