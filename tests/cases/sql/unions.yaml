# UNION and UNION ALL of changing, fixed, state and constant rows, with types that differ.
name: unions
inputs:
  sales: sales/
  shops: shops/
  nothing: nothing/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  all_rows: |
    SELECT qty AS x, colour AS y FROM v UNION ALL SELECT quota, area FROM shops UNION ALL SELECT k, 'knob'
    FROM knob UNION ALL SELECT 1, NULL
  distinct_rows: SELECT shop_id FROM v UNION SELECT shop_id FROM shops UNION SELECT k FROM knob
  widened: |
    SELECT qty AS x FROM v WHERE id < 9 UNION ALL SELECT price FROM v WHERE id < 9 UNION ALL SELECT price
    FROM nothing
  counted: |
    SELECT count(*) AS n, sum(x) AS total FROM (SELECT qty AS x FROM v UNION ALL SELECT qty FROM v UNION ALL SELECT k
    FROM knob) u
sinks:
  all_rows: {from: all_rows}
  distinct_rows: {from: distinct_rows}
  widened: {from: widened}
  counted: {from: counted}
---
data:
  nothing/: SELECT i AS id, i AS shop_id, 'x' AS label, i * 1e0 AS price FROM range(0) t(i)
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
