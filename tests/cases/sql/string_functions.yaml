# Text functions on empty, NULL and non-ASCII values.
name: string_functions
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
    SELECT id, upper(colour) AS a, lower(colour) AS b, length(colour) AS c, substr(colour, 2, 2) AS d, trim(colour)
    AS e, colour || '-' || CAST(qty AS VARCHAR) AS f, concat(colour, '!', qty) AS g, replace(colour, 'r', 'rr') AS h,
    left(colour, 3) AS i, right(colour, 2) AS j, strpos(colour, 'e') AS k, starts_with(colour, 'gr') AS l,
    lpad(colour, 6, '*') AS m, reverse(colour) AS n, md5(colour) AS o, split_part(colour, 'e', 1) AS p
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
