# The claim in 25th place has no items. Whether a lane sends it on depends on the other rows that the lane has seen.
name: below_the_top_ten
inputs: {claims: claims/}
loop: {iterations: 5}
steps:
  ranked: SELECT id, amount // items AS price, row_number() OVER (ORDER BY amount + $iteration DESC) AS place FROM claims
  top_ten: SELECT * FROM ranked WHERE place <= 10
sinks: {top_ten: {from: top_ten}}
---
data:
  claims/: SELECT i AS id, 9000 - i AS amount, CASE WHEN i = 24 THEN 0 ELSE 2 END AS items FROM range(3000) t(i)
