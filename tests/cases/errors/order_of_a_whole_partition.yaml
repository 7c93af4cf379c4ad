# The frame is the whole partition, so the order changes no sum. An error in it still spoils the partition.
name: order_of_a_whole_partition
inputs: {claims: claims/}
loop: {iterations: 2}
steps:
  totals: >
    SELECT id, sum(id) OVER (ORDER BY 100 // items ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS total
    FROM claims
sinks: {totals: {from: totals}}
---
data:
  claims/: SELECT i AS id, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(300) t(i)
fails_at: 1
mentions: [totals, zero]
