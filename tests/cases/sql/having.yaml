# HAVING on aggregates that are and are not selected, and without GROUP BY.
name: having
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
    SELECT shop_id, sum(qty) // count(*) AS mean FROM v GROUP BY shop_id HAVING sum(qty) > 480 AND min(price) < -10
  whole: SELECT count(*) AS n FROM v HAVING max(qty) > 72
  against_subquery: SELECT colour FROM v GROUP BY colour HAVING avg(qty) > (SELECT avg(qty) FROM v)
sinks:
  grouped: {from: grouped}
  whole: {from: whole}
  against_subquery: {from: against_subquery}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
