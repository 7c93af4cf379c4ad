# From SQL to the graph

Each step of a workflow is a SQL query, and Baton turns all of them into one dataflow graph. It uses Apache DataFusion,
a SQL engine for Rust, for part of that. This entry says which part, and why the rest is our own. The rule that it gives
for expressions that can fail was later replaced: see [errors-as-values.md](errors-as-values.md).

The starting design had DataFusion parse, type *and optimise* each query. Only the first two are used now.

## Why not its optimizer

A workflow's meaning says that overflow is an error and that a guard guards. It also says that whatever passes
`baton check` runs. The optimizer is built for other promises: its constant folding evaluates integer arithmetic with
wrapping kernels, its rewrites are free to move an expression out from behind the condition before it, and its
decorrelation handles the common shapes and leaves the rest in the plan.

| option | |
| --- | --- |
| Run chosen rules, and refuse what they leave | Not built. Each rule would need an audit for moved or folded errors at every upgrade, and correlated subqueries with `LIMIT`, a window or an inequality under an aggregate would still be ours to do. |
| Bind and coerce with DataFusion, and do the rest ourselves | Chosen: `crates/sql/src/algebra`, about 1,150 lines. |

So this was decided by argument and not by measurement. What `algebra` does:

- Columns have identities until the last moment, so moving a condition or reordering a comma join renumbers nothing.
- One rule places conditions: **an expression that can fail never moves to where it meets more rows.** A join key that
  can fail takes the guards before it along, as a `CASE`.
- A subquery whose correlation is only in its `WHERE` becomes one join. Any other goes through the distinct values of
  the outer columns (Neumann and Kemper's method), which works for every operator.

The first rule has a price: `WHERE a.x * 2 > 100` stays above a join, though it could hardly overflow.

## What running odd queries found

About 300 one-query workflows were run on a cluster and compared with DuckDB; the useful ones are now in
`tests/cases/sql`. I expected wrong answers from decorrelation, and it gave none. Nearly all the trouble was in how
DataFusion names things:

- It finds a computed column again by a name that leaves out casts, parentheses and subqueries. So
  `sum((a + b) * c)` beside `sum(a + b * c)`, or two `sum(CASE WHEN k IN (SELECT ...) ...)`, were refused as
  duplicates, and so was `SELECT id, 0, 0`. An alias beside `unnest` clashed with an input's column; the random
  workflows found that one, in 22 of 150 seeds. `query/calls.rs` keeps the names apart.
- After `USING (k)`, `*` put `k` where the table that is first *in the alphabet* has it. A `next` goes by position, so
  this could have changed an answer. `query/using.rs` spells the `*` out. After `NATURAL`, a `*` that it would misorder is refused.
  Such patches have since given way to [binding every name](binding-names.md).

Three more were seen in its source before any test, and handled from the start: a `USING` column is one side's column
even in a full join; `INTERSECT ALL` and `EXCEPT ALL` are planned as plain semi and anti joins, which ignore the counts;
and `row_number` is unsigned, so that `place <= 50` would compare decimals.

A sweep over every scalar function with assorted arguments gave 544 calls that passed the check, of which 93 failed in
the run. Many functions look at their arguments only when they are called. `lower/trial.rs` now calls each one at
submission, on no row and on a row of NULLs, and that refuses 42 of the 93. The rest mostly depend on the values,
such as text that is no date.

## Time

Every worker compiles the workflow for every run. `Workflow::parse` and `compile` together, best of eight calls in one
process, on a machine with a load of 150 on 32 cores: calibrate 3.7 ms, rings 2.5 ms, and offices, with its union of 64
inputs, 12 ms. The first call in a process also builds the table of functions, and took 8 ms on calibrate.
