# Several distinct counts beside plain aggregates.
name: count_distinct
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
  grouped: |
    SELECT paid, count(DISTINCT shop_id) AS a, count(DISTINCT colour) AS b, count(DISTINCT price) AS c, count(*) AS
    d, sum(qty) AS e FROM v GROUP BY paid
  whole: SELECT count(DISTINCT qty // 10) AS a, count(DISTINCT colour) AS b, avg(price) AS c FROM v
  pairs: SELECT paid, count(DISTINCT (colour, qty % 9)) AS a, count(DISTINCT (paid, price)) AS b FROM v GROUP BY paid
  alone: SELECT colour, count(DISTINCT qty % 9) AS n FROM v GROUP BY colour
  conditional: SELECT shop_id, count(DISTINCT CASE WHEN paid THEN colour END) AS n FROM v GROUP BY shop_id
sinks:
  grouped: {from: grouped}
  whole: {from: whole}
  pairs: {from: pairs}
  alone: {from: alone}
  conditional: {from: conditional}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
