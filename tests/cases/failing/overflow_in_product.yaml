# A product overflows as the state grows.
name: overflow_in_product
inputs:
  sales: sales/
loop:
  iterations: 12
state:
  s:
    start: SELECT 1 AS x
    next: SELECT least(x, 1000000000000000) * 1000 FROM s
steps:
  blown: SELECT max(id * x) AS top FROM sales CROSS JOIN s
sinks:
  blown: {from: blown}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
fails_at: 7
mentions: ["blown", "overflow"]
