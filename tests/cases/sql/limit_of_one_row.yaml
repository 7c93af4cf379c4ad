# A LIMIT needs no ORDER BY where there can be only one row.
name: limit_of_one_row
inputs: {sales: sales/}
loop: {iterations: 2}
steps:
  kept: SELECT * FROM (SELECT sum(qty) AS total FROM sales) a, (SELECT max(id) + $iteration AS top FROM sales) b LIMIT 100
  dropped: SELECT count(*) AS n FROM sales LIMIT 5 OFFSET 1
sinks: {kept: {from: kept}, dropped: {from: dropped}}
---
data:
  sales/: SELECT i AS id, i * 3 AS qty FROM range(9) t(i)
