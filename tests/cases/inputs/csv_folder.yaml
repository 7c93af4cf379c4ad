# A folder of CSV files, one with only its header, joined to Parquet.
name: csv_folder
inputs:
  names: names/
  sales: sales/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  out: |
    SELECT n.name, count(*) AS n FROM names n JOIN sales s ON s.shop_id = n.shop_id CROSS JOIN knob WHERE s.qty > k
    GROUP BY n.name
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
  names/a.csv:
    text: |
      shop_id,name
      1,one
      2,two
  names/b.csv:
    text: |
      shop_id,name
      3,three
      12,"twelve
      or so"
  names/c.csv:
    text: |
      shop_id,name
