# Comments, upper-case names, and text that looks like a parameter.
name: comments_and_case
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
    select ID, 'it''s $iteration -- no comment' AS Note, -- a comment about $last
           /* rule_score(nothing) */ QTY AS "Mixed Case"
    FROM v where Id < 5
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
oracle_steps:
  out: SELECT id, 'it''s $iteration -- no comment' AS note, qty AS "Mixed Case" FROM v WHERE id < 5
