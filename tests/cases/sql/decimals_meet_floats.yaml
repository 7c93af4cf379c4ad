# A float that meets a decimal keeps its own digits. Arrow's cast made 79269.190000000008192 of 79269.19.
name: decimals_meet_floats
inputs: {t: t/}
loop: {iterations: 1}
steps:
  constants: |
    SELECT id, amount = 79269.19 AS equal, amount IN (79348.38, 79427.57, 79.19) AS listed,
           amount BETWEEN 79269.19 AND 79427.57 AS within
    FROM t
  columns: SELECT id, amount = wide AS as_double, amount >= narrow AND amount <= narrow AS as_float FROM t
  joined: SELECT count(*) AS n FROM t a JOIN t b ON a.amount = b.wide
  merged: SELECT count(*) AS n FROM (SELECT amount FROM t UNION SELECT wide FROM t)
  whole: SELECT CAST(CAST(-9223372036854775807 + id AS DOUBLE) AS DECIMAL(38, 0)) AS n FROM t WHERE id = 0
  unfit: SELECT id, TRY_CAST(wide * 1000000 AS DECIMAL(25, 15)) IS NULL AS is_too_large FROM t
sinks:
  constants: {from: constants}
  columns: {from: columns}
  joined: {from: joined}
  merged: {from: merged}
  whole: {from: whole}
  unfit: {from: unfit}
---
data:
  t/: |
    SELECT id, amount, CAST(CAST(amount AS VARCHAR) AS DOUBLE) AS wide, CAST(CAST(amount AS VARCHAR) AS FLOAT) AS narrow
    FROM (SELECT i AS id, CAST(nullif(i, 7) * 79.19 AS DECIMAL(12, 2)) AS amount FROM range(1200) r(i))
oracle_steps:
  columns: SELECT id, amount = amount AS as_double, amount = amount AS as_float FROM t
