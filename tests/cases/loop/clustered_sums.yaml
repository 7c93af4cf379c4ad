# The prepared rows are clustered by a condition, a text and a computed key, all with NULLs. The state that they are joined
# with changes its order, and now and then loses a key or has one twice.
name: clustered_sums
inputs: {t: t/}
loop: {iterations: 9}
state:
  rates:
    start: SELECT DISTINCT 1.0 AS rate, 3 AS points, code FROM t WHERE code IS NOT NULL
    next: >
      SELECT ((ascii(right(code, 1)) * $iteration) % 7) / 4.0, CAST(length(code) + $iteration AS INTEGER), code
      FROM codes, (VALUES (1), (2)) AS v(copy)
      WHERE (copy = 1 OR ($iteration = 6 AND code = 'c7')) AND NOT ($iteration = 4 AND code < 'c2')
steps:
  codes: SELECT DISTINCT code FROM t WHERE code IS NOT NULL
  priced: SELECT t.*, rate * x AS y, points * i AS score FROM t LEFT JOIN rates USING (code)
  by_flag: >
    SELECT flag, sum(y) AS y, avg(y) AS mean, avg(y) FILTER (WHERE y > 9) AS high, sum(y) FILTER (WHERE flag) AS flagged,
           var_pop(y) AS spread, sum(score) AS score
    FROM priced GROUP BY flag
  by_band: SELECT kind, age // 4 AS band, sum(y * x) AS y, sum(score) AS score FROM priced GROUP BY 1, 2
sinks:
  by_flag: {from: by_flag, order_by: [flag]}
  by_band: {from: by_band, order_by: [kind, band]}
---
data:
  t/: |
    SELECT i, [true, false][1 + i % 3] AS flag, ['a', 'b'][1 + i % 7 % 3] AS kind, i * 5 % 8 AS age,
           CASE WHEN i % 97 > 0 THEN 'c' || i * 31 % 401 END AS code, CASE WHEN i % 50 > 0 THEN i % 173 * 0.125e0 END AS x
    FROM range(20000) t(i)
