# Text keys: the empty string matches, NULL does not, and case and spaces count.
name: join_text_keys
inputs:
  sales: sales/
  colours: colours/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  v: SELECT s.id, s.shop_id, s.qty + k.k AS qty, s.price, s.colour, s.paid FROM sales s CROSS JOIN knob k
  matched: SELECT v.id, c.code FROM v JOIN colours c ON c.colour = v.colour
  kept: SELECT v.id, c.code FROM v FULL JOIN colours c ON c.colour = v.colour
  computed: SELECT v.id, c.code FROM v JOIN colours c ON c.colour = lower(trim(v.colour))
  null_safe: SELECT v.id, c.code FROM v JOIN colours c ON c.colour IS NOT DISTINCT FROM v.colour
sinks:
  matched: {from: matched}
  kept: {from: kept}
  computed: {from: computed}
  null_safe: {from: null_safe}
---
data:
  colours/: |
    SELECT * FROM (VALUES ('red', 1), ('green', 2), ('', 3), ('blue', 4), (NULL, 5), ('grün', 6), ('red', 7))
    t(colour, code)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
