# One row divides by zero in iteration 6.
name: division_by_zero
inputs:
  sales: sales/
loop:
  iterations: 12
  in_flight: 3
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  healthy: SELECT count(*) AS n FROM sales CROSS JOIN knob WHERE qty > k
  blown: SELECT id, 1000 // (id + 6 - $iteration) AS x FROM sales
sinks:
  healthy: {from: healthy}
  blown: {from: blown}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
fails_at: 6
mentions: ["blown", "zero"]
