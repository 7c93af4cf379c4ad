# Leads on SQL

| lead | outcome |
| --- | --- |
| A date subtracted from a time with a zone is an hour off | [Fixed](R2-N-sql-a-zoned-time-minus-a-date.md). |
| `nullif` widens a decimal's scale | [Fixed](R2-N-sql-nullif-took-the-type-of-its-second-argument.md). |
| A `REAL` times a quotient of decimals has 32 bits | [Fixed](R2-N-sql-a-float-times-a-quotient.md). |
| The last digit of a negative decimal's median differs from DuckDB's | Not reproduced: both cut -51.005 to -51.00. The lead itself saw DuckDB vary there, and PostgreSQL has no such median. |
| A cast of a `DOUBLE` to a decimal may depend on its batch | Ruled out. Below 10^15 units both paths round the same product, and a larger value always takes the slow one: `test_the_cast_of_a_near_half_does_not_depend_on_its_neighbours`. |
| The sweep in docs/experiments.md is refused for examples/calibrate.yaml | Ruled out. The manual's command stands for any `WORKFLOW` with those parameters, and does not name that file. |
| A correlated `NOT EXISTS` on a hot key, and a join that mixes `=` with `IS NOT DISTINCT FROM`, look quadratic | Left as a matter of speed, from reading the code. Only the `=` is hashed, and the rest is tested for each pair that it gives. |
