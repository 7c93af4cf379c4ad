# Decimal columns are compared, grouped and summed exactly.
name: decimals
inputs:
  bills: bills/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  big: SELECT id, amount FROM bills CROSS JOIN knob WHERE amount > k
  totals: SELECT id % 3 AS bucket, sum(amount) AS total, min(amount) AS low FROM big GROUP BY id % 3
  counts: SELECT amount, count(*) AS n FROM big GROUP BY amount
sinks:
  totals: {from: totals}
  counts: {from: counts}
---
data:
  bills/: SELECT i AS id, CAST(nullif(i * 37 % 50, 7) * 0.37 AS DECIMAL(10, 2)) AS amount FROM range(200) t(i)
