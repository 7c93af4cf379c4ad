# lag, lead and the functions that pick a value from the frame.
name: window_offsets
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
    SELECT id, lag(qty) OVER w AS a, lead(colour, 2) OVER w AS b, lag(qty, 3, -1) OVER w AS c, first_value(price)
    OVER w AS d, last_value(price) OVER w AS e, nth_value(qty, 2) OVER w AS f
    FROM v WINDOW w AS (PARTITION BY shop_id ORDER BY id)
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
