# A state table may start empty, hold equal rows and NULLs, and be empty again.
name: state_grows_and_empties
inputs:
  sales: sales/
loop:
  iterations: 12
  in_flight: 2
state:
  chosen:
    start: SELECT id, colour FROM sales WHERE id < 0
    next: SELECT * FROM (SELECT * FROM chosen UNION ALL SELECT * FROM picked) u WHERE $iteration % 5 <> 0
steps:
  picked: SELECT s.id, s.colour FROM sales s LEFT ANTI JOIN chosen c ON c.id = s.id ORDER BY s.id LIMIT 3
sinks:
  picked: {from: picked}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
