# Casts between numbers, text and booleans. A float is rounded on its way to an integer.
name: casts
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
    SELECT id, CAST(price AS BIGINT) AS a, CAST(qty AS DOUBLE) AS b, CAST(qty AS VARCHAR) AS c, CAST(CAST(qty AS
    VARCHAR) AS INT) AS d, CAST(paid AS INT) AS e, CAST(qty AS BOOLEAN) AS f, TRY_CAST(colour AS INT) AS g, CAST(qty
    AS SMALLINT) AS h, CAST(paid AS VARCHAR) AS i FROM v
  by_hand: SELECT CAST(k + 2.7 AS BIGINT) AS up, CAST(-2.7 - k AS BIGINT) AS down FROM knob
sinks:
  out: {from: out}
  by_hand: {from: by_hand}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
expect:
  sinks/by_hand:
    - [1, 3, -3]
    - [2, 10, -10]
