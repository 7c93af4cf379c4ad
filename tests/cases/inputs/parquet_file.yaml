# An input may be one file. A folder may hold files that are not data.
name: parquet_file
inputs:
  one: deep/one.parquet
  sales: sales/
loop:
  iterations: 2
steps:
  out: SELECT o.x, count(*) AS n FROM one o JOIN sales s ON s.shop_id = o.x GROUP BY o.x
sinks:
  out: {from: out}
---
data:
  sales/: |
    SELECT i AS id, nullif(i * 7 % 13, 5) AS shop_id, nullif(i * 37 % 101 - 30, 11) AS qty,
           CASE WHEN i % 11 <> 0 THEN (i * 53 % 400) * 0.25e0 - 20 END AS price,
           ['red', 'green', '', 'Blue', NULL, 'grün', 'red '][1 + i * 3 % 7] AS colour, [true, false, NULL][1 + i % 3] AS paid
    FROM range(300) t(i)
  deep/one.parquet: SELECT i AS x FROM range(5) t(i)
  sales/_SUCCESS:
    text: ""
  sales/.part-000.parquet.crc:
    text: |
      checksum
