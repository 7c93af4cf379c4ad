# Narrow, unsigned and single-precision columns.
name: parquet_types
inputs:
  typed: typed/
loop:
  iterations: 2
state:
  knob:
    start: SELECT 0 AS k
    next: SELECT k + 7 FROM knob
steps:
  plain: SELECT * FROM typed
  computed: |
    SELECT tiny + k AS a, small * 1000 AS b, medium + 1 AS c, unsigned + 1 AS d, single > 2 AS e
    FROM typed CROSS JOIN knob
  summed: SELECT sum(tiny) AS a, sum(small) AS b, sum(medium) AS c, max(unsigned) AS d, sum(single) AS e FROM typed
sinks:
  plain: {from: plain}
  computed: {from: computed}
  summed: {from: summed}
---
data:
  typed/: |
    SELECT (i - 100)::TINYINT AS tiny, (i * 100)::SMALLINT AS small, (2000000000 + i)::INT AS medium, (i *
    1000)::UINTEGER AS unsigned, (i / 4e0)::FLOAT AS single FROM range(220) t(i)
oracle_steps:
  computed: |
    SELECT tiny + k AS a, CAST(small AS BIGINT) * 1000 AS b, medium + 1 AS c, unsigned + 1 AS d, single > 2 AS e
    FROM typed CROSS JOIN knob
