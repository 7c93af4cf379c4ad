# Variances and standard deviations in groups and windows. The state scales the values, so that nothing is computed once.
name: variance
inputs:
  t: t/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 1 AS k
    next: SELECT k + 1 FROM knob
steps:
  scaled: SELECT id, g, x * k AS x, n, d FROM t CROSS JOIN knob
  grouped: |
    SELECT g, stddev(x) AS a, stddev_samp(n) AS b, stddev_pop(d) AS c, var_samp(x) AS e, var_pop(x) AS f, variance(n) AS h,
      var_samp(DISTINCT n) AS of_distinct, stddev_pop(x) FILTER (WHERE n > 3) AS filtered, count(*) AS rows
    FROM scaled GROUP BY g
  nothing: SELECT stddev(x) AS a, var_pop(x) AS b, var_pop(NULL) AS c FROM scaled WHERE id < 0
  correlated: SELECT id, (SELECT var_pop(x) FROM scaled o WHERE o.g = s.n) AS v FROM scaled s WHERE id < 40
  windowed: |
    SELECT id, stddev(x) OVER (PARTITION BY g) AS whole, var_pop(n) OVER (ORDER BY id) AS running,
      var_samp(n) OVER (PARTITION BY g ORDER BY n) AS with_peers,
      stddev_pop(n) FILTER (WHERE id % 3 > 0) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING) AS sliding,
      var_samp(DISTINCT n) OVER (PARTITION BY g ORDER BY id ROWS 5 PRECEDING) AS of_distinct
    FROM scaled
  near: SELECT id, var_pop(n) OVER (ORDER BY id ROWS 2 PRECEDING) AS v FROM scaled
  large_mean: SELECT var_samp(4e15 + k * (id % 3)) AS v, stddev_pop(1e8 + 0.1) AS alike FROM t CROSS JOIN knob WHERE id < 3
sinks:
  grouped: {from: grouped}
  nothing: {from: nothing}
  correlated: {from: correlated}
  windowed: {from: windowed}
  near: {from: near}
  large_mean: {from: large_mean}
---
data:
  t/: |
    SELECT i AS id, CASE WHEN i < 3 THEN 10 + i ELSE i % 5 END AS g, nullif(i * 37 % 101, 0) / 8e0 AS x,
      nullif(i * i % 11, 1)::INT AS n, (i % 17 / 4)::DECIMAL(9, 2) AS d
    FROM range(600) t(i)
expect:
  sinks/large_mean:
    - [1, 1.0, 0.0]
    - [2, 4.0, 0.0]
