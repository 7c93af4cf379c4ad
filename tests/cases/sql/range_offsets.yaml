# The offset of a RANGE frame is taken as it is written, whatever the type of the ORDER BY.
name: range_offsets
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: |
    SELECT id,
           count(*) OVER (ORDER BY price RANGE 0.499 PRECEDING) AS finer_than_the_scale,
           count(*) OVER (ORDER BY price DESC RANGE BETWEEN 0.251 PRECEDING AND 5000 FOLLOWING) AS beyond_the_digits,
           count(*) OVER (ORDER BY id RANGE BETWEEN 5000000000 FOLLOWING AND UNBOUNDED FOLLOWING) AS beyond_an_int,
           count(*) OVER (ORDER BY id RANGE BETWEEN 2.5 PRECEDING AND 0.5 PRECEDING) AS fraction_of_an_int,
           count(*) OVER (ORDER BY day RANGE 2 PRECEDING) AS days
    FROM t
sinks: {q: {from: q}}
---
data:
  t/: |
    SELECT CAST(i AS INT) AS id, CAST(nullif(i, 9) * 0.25 AS DECIMAL(5, 2)) AS price,
           DATE '2024-01-01' + CAST(i * 3 // 2 AS INT) AS day
    FROM range(30) r(i)
