# next may use the whole of SQL.
name: next_with_windows_and_subqueries
inputs:
  sales: sales/
loop:
  iterations: 8
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
  podium:
    start: SELECT shop_id, 0 AS place FROM sales WHERE id < 2
    next: |
      SELECT shop_id, rank() OVER (ORDER BY score DESC) FROM scores WHERE score > (SELECT avg(score) FROM scores) AND
      NOT EXISTS (SELECT 1 FROM podium p WHERE p.shop_id = scores.shop_id) ORDER BY score DESC, shop_id LIMIT 3
steps:
  scores: SELECT shop_id, sum((qty + k) % 17) AS score FROM sales CROSS JOIN knob GROUP BY shop_id
sinks:
  scores: {from: scores}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
