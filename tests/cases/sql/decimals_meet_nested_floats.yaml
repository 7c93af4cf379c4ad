# A float inside a list or a struct keeps its own digits when it becomes a decimal, as a single float does.
name: decimals_meet_nested_floats
inputs: {t: t/}
loop: {iterations: 1}
steps:
  q: |
    SELECT id,
           CAST(floats AS DECIMAL(30, 15)[])[1] = amount AS in_a_list,
           TRY_CAST(floats AS DECIMAL(30, 15)[])[1] = amount AS tried,
           CAST([floats] AS DECIMAL(30, 15)[][])[1][1] = amount AS in_a_list_of_lists,
           CAST(pair AS STRUCT<n BIGINT, x DECIMAL(30, 15)>)['x'] = amount AS in_a_struct,
           CAST([79269.19] AS DECIMAL(30, 15)[])[1] = amount AS constant
    FROM t
  # The list of the row whose id is 5 does not fit, and that is an error for this row alone.
  unfit: |
    SELECT id, n FROM (SELECT id, CAST(huge AS DECIMAL(30, 15)[])[1] = amount AS n FROM t) WHERE id + $iteration <> 6 OR n AND false
sinks: {q: {from: q}, unfit: {from: unfit}}
---
data:
  t/: |
    SELECT id, amount, CASE WHEN amount IS NOT NULL THEN [wide, 0.5] END AS floats, {'x': wide, 'n': id} AS pair,
           [CASE id WHEN 5 THEN 1e20 ELSE wide END] AS huge
    FROM (SELECT i AS id, CAST(nullif(i, 7) * 79.19 AS DECIMAL(12, 2)) AS amount, CAST(CAST(amount AS VARCHAR) AS DOUBLE) AS wide
          FROM range(1200) r(i))
oracle_steps:
  q: |
    SELECT id, same AS in_a_list, same AS tried, same AS in_a_list_of_lists, same AS in_a_struct,
           amount = CAST('79269.19' AS DECIMAL(12, 2)) AS constant
    FROM (SELECT *, amount = amount AS same FROM t)
  unfit: SELECT id, amount = amount AS n FROM t WHERE id <> 5
