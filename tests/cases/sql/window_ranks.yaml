# Ranks, with ties and NULLs in the order and in the partition.
name: window_ranks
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
    SELECT id, rank() OVER (PARTITION BY shop_id ORDER BY qty // 10) AS a, dense_rank() OVER (PARTITION BY shop_id
    ORDER BY qty // 10 DESC) AS b, row_number() OVER (PARTITION BY colour ORDER BY price DESC NULLS LAST, id) AS c,
    percent_rank() OVER (PARTITION BY paid ORDER BY qty) AS d, cume_dist() OVER (PARTITION BY paid ORDER BY qty NULLS
    FIRST) AS e, ntile(4) OVER (ORDER BY id DESC) AS f FROM v
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
