# One group's sum overflows the widest decimal. That is an error of this group alone, which is never shown.
name: widest_sums
inputs: {t: t/}
loop: {iterations: 1}
steps:
  wide: SELECT g, CAST(digits AS DECIMAL(76, 0)) AS amount FROM t
  grouped: SELECT g, CASE WHEN g > 0 THEN CAST(sum(amount) AS BIGINT) END AS total FROM wide GROUP BY g
  windowed: SELECT g, CASE WHEN g > 0 THEN CAST(sum(amount) OVER (PARTITION BY g ORDER BY g) AS BIGINT) END AS total FROM wide
sinks:
  grouped: {from: grouped}
  windowed: {from: windowed}
---
data:
  t/: SELECT i % 3 AS g, CASE WHEN i % 3 = 0 THEN repeat('9', 76) ELSE CAST(i AS VARCHAR) END AS digits FROM range(12) r(i)
oracle_steps:
  wide: SELECT g, TRY_CAST(digits AS BIGINT) AS amount FROM t
