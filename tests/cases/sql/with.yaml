# Common table expressions, one read twice and one that hides a step.
name: with
inputs:
  sales: sales/
  shops: shops/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  out: |
    WITH totals AS (SELECT shop_id, sum(qty) AS total FROM v GROUP BY shop_id), best AS (SELECT max(total) AS peak
    FROM totals) SELECT shop_id, peak - total AS gap FROM totals CROSS JOIN best
  hiding: WITH v AS (SELECT quota AS qty FROM shops) SELECT qty FROM v
sinks:
  out: {from: out}
  hiding: {from: hiding}
---
data:
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
