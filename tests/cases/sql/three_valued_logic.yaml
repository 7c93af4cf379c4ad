# AND, OR, NOT and the IS tests over true, false and NULL.
name: three_valued_logic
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
    SELECT id, paid AND qty > 0 AS a, paid OR qty > 0 AS b, NOT paid AS c, paid IS TRUE AS d, paid IS NOT FALSE AS e,
    paid IS NULL AS f, paid = (qty > 0) AS g, (qty IS DISTINCT FROM shop_id) AS h, (qty IS NOT DISTINCT FROM NULL) AS
    i FROM v
  negated: SELECT id FROM v WHERE NOT (paid AND qty > 10)
  either: SELECT id FROM v WHERE paid OR price < 0
sinks:
  out: {from: out}
  negated: {from: negated}
  either: {from: either}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
