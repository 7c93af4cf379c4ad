# start reads a fixed step; next aggregates a large step itself, and reads a fixed one.
name: state_from_steps
inputs:
  sales: sales/
loop:
  iterations: 15
  in_flight: 2
state:
  caps:
    start: SELECT shop_id, peak // 2 AS cap FROM base
    next: |
      SELECT b.shop_id, coalesce(min(a.qty), b.peak - 20) FROM base b LEFT JOIN above a ON a.shop_id = b.shop_id GROUP
      BY b.shop_id, b.peak
steps:
  base: SELECT shop_id, max(qty) AS peak FROM sales GROUP BY shop_id
  above: SELECT s.id, s.shop_id, s.qty FROM sales s JOIN caps c ON c.shop_id = s.shop_id WHERE s.qty > c.cap
sinks:
  above: {from: above}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
