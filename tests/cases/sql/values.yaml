# Constant rows come out once, however many workers there are.
name: values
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
  constant: SELECT * FROM (VALUES (1, 'a'), (2, NULL), (2, NULL)) AS t(x, y)
  no_from: SELECT $iteration AS i, $last AS is_last, 1 + 1 AS two
  joined: |
    SELECT t.name, count(v.id) AS n FROM (VALUES (1, 'one'), (99, 'none')) AS t(shop_id, name) LEFT JOIN v ON
    v.shop_id = t.shop_id GROUP BY t.name
sinks:
  constant: {from: constant}
  no_from: {from: no_from}
  joined: {from: joined}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
