# A loop with no state still counts its iterations.
name: no_state
inputs:
  sales: sales/
loop:
  iterations: 4
steps:
  out: SELECT id, $iteration AS i FROM sales WHERE id % 50 = $iteration
  fixed: SELECT count(*) AS n FROM sales
sinks:
  out: {from: out}
  fixed: {from: fixed}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
