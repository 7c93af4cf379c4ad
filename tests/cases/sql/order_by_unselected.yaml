# Every worker must come to the same plan, though DataFusion lists these columns in an order of chance.
name: order_by_unselected
inputs:
  t: t/
loop:
  iterations: 2
steps:
  by_columns: SELECT i FROM t ORDER BY a * 7 - b * $iteration + c DESC, i LIMIT 9
  by_totals: SELECT a FROM t GROUP BY a ORDER BY sum(b) * 100 // count(*) + max(c), a LIMIT 4
  by_item: SELECT unnest([a, b]) AS item, sum(i) AS total, max(c) AS most, min(b) AS least FROM t GROUP BY 1
sinks:
  by_columns: {from: by_columns}
  by_totals: {from: by_totals}
  by_item: {from: by_item}
---
data:
  t/: SELECT i, i % 11 AS a, i * i % 17 AS b, i % 5 AS c FROM range(500) t(i)
oracle_steps:
  by_item: SELECT item, sum(i) AS total, max(c) AS most, min(b) AS least FROM (SELECT *, unnest([a, b]) AS item FROM t) GROUP BY 1
