# Patterns, and comparison of text by its bytes.
name: like_and_text_order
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
    SELECT id, colour LIKE 'gr%' AS a, colour LIKE '%e%' AS b, colour NOT LIKE 'r_d' AS c, colour ILIKE 'b%' AS d,
    colour > 'green' AS e, colour <= 'Z' AS f, colour <> '' AS g, colour LIKE 'gr_n' AS h
    FROM v
  ends: SELECT shop_id, min(colour) AS low, max(colour) AS high FROM v GROUP BY shop_id
sinks:
  out: {from: out}
  ends: {from: ends}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
