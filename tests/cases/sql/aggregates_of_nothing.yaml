# With no rows, an aggregate without GROUP BY gives one row, and one with it gives none.
name: aggregates_of_nothing
inputs:
  sales: sales/
  nothing: nothing/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  whole: |
    SELECT count(*) AS a, sum(id) AS b, avg(price) AS c, min(label) AS d, bool_or(id > 0) AS e, count(DISTINCT id) AS
    f FROM nothing
  grouped: SELECT label, count(*) AS n FROM nothing GROUP BY label
  filtered: |
    SELECT count(*) AS a, sum(qty) AS b, max(colour) AS c, sum(price) AS d, bool_and(paid) AS e
    FROM v WHERE qty > 72
  all_null: |
    SELECT paid, sum(qty) AS a, avg(qty) AS b, min(qty) AS c, count(qty) AS d, count(DISTINCT qty) AS e
    FROM v WHERE qty IS NULL GROUP BY paid
sinks:
  whole: {from: whole}
  grouped: {from: grouped}
  filtered: {from: filtered}
  all_null: {from: all_null}
---
data:
  nothing/: SELECT i AS id, i AS shop_id, 'x' AS label, i * 1e0 AS price FROM range(0) t(i)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
