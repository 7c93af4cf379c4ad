# `/` of two integers is refused, and `check --fix` mends it

**Problem.** `sum(fraud) / count(*)` was 0, in silence. It was documented, and it was the first thing that a new user tried.

| option | why not |
| --- | --- |
| keep the whole quotient, as PostgreSQL does | PostgreSQL's `sum` of a `BIGINT` is a decimal, so even it gives a fraction there. |
| give a fraction, as DuckDB and Spark do | Every stored workflow would change its answer in silence. `calibrate` has two such quotients. |
| follow which integers "are really fractions" | That was tried for `floor`: a hidden type in every column, which state lost. |
| **refuse, and add `//`** | Chosen. No reading is silent, and a program can rewrite the old one. |

In a plan both are one operator, so kernels, interval proofs and fingerprints did not change. Of floats and decimals `//` is `/`, as in DuckDB.
That lets one function of a workflow serve calls with integers and with floats after it is mended.

## Finding the `/`

Types are known only in DataFusion's plan, and neither that nor the parser keeps the place of an operator.

- *The place of an operand* fails for `1 / 2`, for aliases that stand for expressions, and for the arguments of a workflow's functions.
- *Trying each `/` in turn* breaks `SELECT n / 2 ... GROUP BY n / 2`, whose two quotients must be equal.
- *A mark with a number on each divisor* breaks the same. A mark that equality ignores lets the plan drop one of the two unseen.
- **A mark with a hash of the quotient** is equal where the quotients are, and the planner notes every place that has it.

A query with such a `/` still gives its table its types, so one check finds them in all steps. The mend is a list of edits in the diagnostic,
and `--fix` checks again until none is left. It edits text, and never prints YAML or SQL, so comments and layout stay.

**Rules** are data. The planner already traced which constants reach a rule set's `predicate`. Those that are whole predicates are now read at submission, and mended
inside their quotes. The rest are refused when they are applied, and `--fix` lists them.

**A wrong guess:** that `//` always keeps the answer. `floor(n) / 2` was a fraction, also through steps. The mend leaves a query alone if it divides an integer that may come from a rounding.

SQLite's suite and TPC-DS go through `--fix` before they run, which tests it on queries that nobody here wrote.
