# Decimals are added in 64 bits while they fit. Group 0 always does, the sum of group 1 does not, and in group 2 single
# values do not.
name: decimal_sums_of_any_size
inputs: {amounts: amounts/}
loop: {iterations: 1}
steps:
  totals: SELECT kind, sum(amount) AS total, sum(amount * 2 - 1) AS scaled, count(amount) AS n FROM amounts GROUP BY kind
  small: SELECT id % 50 AS bucket, sum(amount) AS total, max(amount) AS most FROM amounts WHERE kind = 0 GROUP BY 1
  repeated: SELECT amount, count(*) AS n FROM amounts GROUP BY amount
sinks: {totals: {from: totals}, small: {from: small}, repeated: {from: repeated}}
---
data:
  amounts/: >
    SELECT i AS id, i % 3 AS kind, CASE WHEN i % 11 > 0 THEN CAST(CASE i % 3 WHEN 0 THEN i % 40 - 20.25 WHEN 1
    THEN 90000000000000000.01 ELSE CASE WHEN i > 2900 THEN -5000000000000000000000.5 ELSE 1.75 END END AS DECIMAL(26, 2)) END AS amount
    FROM range(3000) t(i)
