# Aggregates over whole partitions, the whole table, and the default frame, which takes in tied rows.
name: window_aggregates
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
    SELECT id, sum(qty) OVER (PARTITION BY shop_id) AS a, count(*) OVER () AS b, avg(price) OVER (PARTITION BY
    colour, paid) AS c, sum(qty) OVER (PARTITION BY shop_id ORDER BY qty // 10) AS d, max(colour) OVER (PARTITION BY
    paid ORDER BY id) AS e, count(price) OVER (ORDER BY shop_id) AS f, bool_or(paid) OVER (PARTITION BY qty) AS g
    FROM v
  over_groups: |
    SELECT shop_id, sum(qty) * 100 // sum(sum(qty)) OVER () AS share, rank() OVER (ORDER BY count(*) DESC) AS place
    FROM v GROUP BY shop_id
sinks:
  out: {from: out}
  over_groups: {from: over_groups}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
