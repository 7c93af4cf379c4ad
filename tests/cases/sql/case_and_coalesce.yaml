# Both forms of CASE, and the functions that pick among values.
name: case_and_coalesce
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
    SELECT id, CASE WHEN qty > 40 THEN 'high' WHEN qty > 0 THEN colour END AS a, CASE shop_id WHEN 1 THEN 10 WHEN 2
    THEN price ELSE qty END AS b, coalesce(qty, shop_id, -1) AS c, nullif(shop_id, 3) AS d, greatest(qty, shop_id, 2)
    AS e, least(qty, shop_id) AS f, coalesce(colour, 'none') AS g, CASE WHEN paid THEN qty > 3 ELSE NULL END AS h
    FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
