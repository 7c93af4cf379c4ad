# update adds new keys, replaces old ones and leaves the rest.
name: carry_inserts_and_replaces
inputs:
  sales: sales/
  today: days/{iteration}/
loop:
  iterations: 12
carry:
  totals:
    key: [account]
    start: SELECT id AS account, 0 AS cents, 0 AS days FROM sales WHERE id < 5
    update: |
      SELECT d.account, coalesce(t.cents, 0) + d.cents, coalesce(t.days, 0) + 1
      FROM by_account d LEFT JOIN totals t ON t.account = d.account
steps:
  by_account: SELECT account, sum(cents) AS cents FROM today WHERE cents > 60 GROUP BY account
  so_far: SELECT * FROM totals
sinks:
  so_far: {from: so_far}
---
data:
  days/{iteration}/: |
    SELECT 1 + i % 12 AS batch, i AS id, i * 7 % 17 AS account, i * 37 % 101 AS cents, 'k' || (i * 3 % 11) AS tag
    FROM range(600) t(i)
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
