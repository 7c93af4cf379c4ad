# Outer joins one after another: the NULLs of the first are keys of the second.
name: join_chain
inputs:
  sales: sales/
  shops: shops/
  colours: colours/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  out: |
    SELECT v.id, s.area, c.code, t.quota FROM v LEFT JOIN shops s ON s.shop_id = v.shop_id LEFT JOIN colours c ON
    c.code = s.shop_id FULL JOIN shops t ON t.shop_id = c.code + 1
  unmatched: SELECT v.id FROM v LEFT JOIN shops s ON s.shop_id = v.shop_id WHERE s.area IS NULL
  counted: |
    SELECT s.area, count(v.id) AS n, count(*) AS with_empty FROM shops s LEFT JOIN v ON v.shop_id = s.shop_id AND
    v.qty > 60 GROUP BY s.area
  constant: SELECT v.id, x.one FROM v LEFT JOIN (SELECT shop_id, 1 AS one FROM shops) x ON x.shop_id = v.shop_id
sinks:
  out: {from: out}
  unmatched: {from: unmatched}
  counted: {from: counted}
  constant: {from: constant}
---
data:
  colours/: |
    SELECT * FROM (VALUES ('red', 1), ('green', 2), ('', 3), ('blue', 4), (NULL, 5), ('grün', 6), ('red', 7))
    t(colour, code)
  shops/: |
    SELECT * FROM (VALUES (0, 'north', 10), (1, 'north', 40), (2, 'south', NULL), (3, NULL, 25), (4, 'east', 0),
      (4, 'west', 5), (7, 'south', 60), (20, 'east', 15), (NULL, 'west', 30)) t(shop_id, area, quota)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
