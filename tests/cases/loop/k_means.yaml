# Floating-point state: each point goes to its nearest centre.
name: k_means
inputs:
  sales: sales/
loop:
  iterations: 10
state:
  centres:
    start: SELECT * FROM (VALUES (1, -10.1), (2, 0.3), (3, 9.7)) AS t(centre_id, at_price)
    next: SELECT centre_id, mean FROM means
steps:
  distances: |
    SELECT s.id, s.price, c.centre_id, row_number() OVER (PARTITION BY s.id ORDER BY abs(s.price - c.at_price),
    c.centre_id) AS nearness FROM sales s CROSS JOIN centres c WHERE s.price IS NOT NULL
  means: SELECT centre_id, avg(price) AS mean, count(*) AS n FROM distances WHERE nearness = 1 GROUP BY centre_id
sinks:
  means: {from: means}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
