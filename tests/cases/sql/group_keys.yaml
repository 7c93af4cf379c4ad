# Groups by text, booleans, floats, expressions, positions and several columns.
name: group_keys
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
  text: SELECT colour, count(*) AS n FROM v GROUP BY colour
  several: SELECT colour, paid, shop_id, sum(qty) AS total FROM v GROUP BY colour, paid, shop_id
  floats: SELECT floor(price / 10) AS band, count(*) AS n FROM v GROUP BY floor(price / 10)
  by_position: SELECT qty // 10 AS band, qty > 0 AS positive, max(id) AS top FROM v GROUP BY 1, 2
  keys_only: SELECT qty % 4 AS r FROM v GROUP BY qty % 4
sinks:
  text: {from: text}
  several: {from: several}
  floats: {from: floats}
  by_position: {from: by_position}
  keys_only: {from: keys_only}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
