# Everyday SQL

## The problem

Analysts write DuckDB's SQL. Of 24 wordings that a new user had tried, none ran. Asking `baton check` for each name in
`duckdb_functions()` showed that about 300 were missing, collations aside. Each would need typing, NULLs, windows, rules and one
answer in any order, so the question was how few mechanisms could give them all.

## The choices

| what | chosen | rejected, and why |
| --- | --- | --- |
| other wordings | One table, `macros.sql`, expanded by the code that expands a workflow's `functions`. A call's `FILTER`, `OVER` and `DISTINCT` go to each aggregate of the body, so `count_if`, `regr_r2` and `kurtosis` work in every frame with no accumulator. | Expanding after names are bound: the binder would need to know which macros are aggregates. An accumulator for each: about 130 lines apiece. |
| scalars | A crate, `scalars`, on `regex`, `strsim`, `serde_json`, `unicode-normalization` and `libm`. Each says whether it is cheap, and so needs no sandbox. | DataFusion's Spark crate has Spark's values. Chrono's formats differ in `%f`, `%c`, `%x` and `%z`, and it fills in no missing fields. |
| lambdas | A parameter becomes a call that has the type of the list's items, so no pass before lowering knows of lambdas. A kernel runs the ordinary evaluator over all items of a batch. | DataFusion's higher-order functions: Baton's own typing, three binders and the evaluator would each need a new kind of node. `unnest` and `array_agg`: a rule can hold no subquery. |
| `EXCLUDE` | Up to four ordinary frames, put together by a formula. | A hole in `Frames`: every aggregate's fast path, the spilled window and the range buckets would have to learn it. Subtracting the row's own value: wrong for NaN, and for a row that dwarfs the rest. |
| moving quantiles | A Fenwick tree over ranks, logarithmic in any frame. | Gathering each frame: quadratic for a running median. |
| `skewness`, `kurtosis` | From the exact `covar_pop(x², x)` and `var_pop(x²)`. Only `x²` and the last formula round, so the error grows with (mean / spread)² and ³, where sums of powers have ³ and ⁴. | Exact sums of fourth powers: thirteen exact sums a row, against three for a variance. |
| `hash` | `UBIGINT`, so that `hash(x) / 2^64` means what it does in DuckDB. Equal values hash alike, so a fold survives a column's change of type. | 63 bits in a `BIGINT`: that idiom would silently give half the range. |
| samples | The draw is of the whole row and its number among equal rows. | The row's hash alone is far cheaper, but samples `SELECT is_fraud` to all or nothing. |
| an alias used again | It comes after the columns of outer queries too, so no query changes its meaning. | |

A workflow's function hides a macro or a new scalar of its name. Otherwise each function that a release adds would break the workflows that had defined it for themselves.

## Wrong guesses

- I wrote the similarities over bytes, as I remembered DuckDB to. The release in the tests goes by characters: 39 comparisons failed.
- A `RANGE` frame that ends just before its peers has them all the same where the key is NULL, so `EXCLUDE CURRENT ROW` counted them twice. The comparison with DuckDB found it in the row of NULLs.
- Using `baton sql` as an analyst would showed that `WITH r AS (... ORDER BY x DESC) SELECT * FROM r LIMIT 5` gave the five least rows. SQL allows that, and nobody means it. A query now keeps the order of its one subquery.
