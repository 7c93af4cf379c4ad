# ROWS and RANGE frames, some of them empty.
name: window_frames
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
    SELECT id, sum(qty) OVER (PARTITION BY shop_id ORDER BY id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) AS a,
    avg(price) OVER (PARTITION BY shop_id ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS b, min(qty) OVER
    (PARTITION BY colour ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING) AS c, count(*) OVER (PARTITION BY paid
    ORDER BY qty RANGE BETWEEN 5 PRECEDING AND 3 FOLLOWING) AS d, sum(id) OVER (PARTITION BY paid ORDER BY qty DESC
    RANGE BETWEEN 4 PRECEDING AND CURRENT ROW) AS e, max(price) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND
    UNBOUNDED FOLLOWING) AS f FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
