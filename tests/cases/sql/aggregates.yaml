# Every aggregate, with NULL values and a NULL group.
name: aggregates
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
    SELECT shop_id, count(*) AS a, count(qty) AS b, sum(qty) AS c, avg(qty) AS d, min(qty) AS e, max(price) AS f,
    sum(price) AS g, avg(price) AS h, bool_and(paid) AS i, bool_or(paid) AS j, min(colour) AS k
    FROM v GROUP BY shop_id
  whole: |
    SELECT count(*) AS a, count(colour) AS b, sum(qty) AS c, avg(price) AS d, min(price) AS e, bool_and(qty > -25) AS
    f, bool_or(qty > 70) AS g FROM v
sinks:
  out: {from: out}
  whole: {from: whole}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
