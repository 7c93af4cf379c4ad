# W37: The date 9999-12-31 failed a run when it met a timestamp

**State:** fixed. **Against:** P5, P12.

**How it showed.** `filed_at <= ends`, `ends = '9999-12-31'` and `date_trunc('month', ends)` passed `check` and failed the
run, and `TRY_CAST(ends AS TIMESTAMP)` gave NULL. The sweep of functions had an excuse for these errors (T2).

**Cause.** To DataFusion `TIMESTAMP` means nanoseconds, which end in 2262. It also casts to them wherever a date or a text
meets a timestamp, and its `date_trunc` computes in them.

**Fix.** After coercion, every cast to nanoseconds that nobody asked for becomes a cast whose unit follows its argument:
microseconds, unless that is in nanoseconds already. The plan is then coerced again, so one rule serves comparisons, `CASE`,
functions, set operations and subqueries (`sql/src/query/time_units.rs`). Values of different units are compared as counts of
128 bits, which cannot overflow (`algebra/instants.rs`). `date_trunc` is Baton's own (`types/src/truncate.rs`). The excuse is
gone from the sweep, which now has both units.

**Test.** `tests/test_functions.py::test_an_open_ended_date_is_a_date_like_any_other`; `crates/sql/tests/functions`.

**Cost.** `TIMESTAMP` now means microseconds, as in DuckDB and PostgreSQL, so such output columns have another unit than
before, and a cast of a column of texts keeps nanoseconds only as `TIMESTAMP(9)`. A query with such a cast is coerced twice.
Comparing two columns of different units takes decimal arithmetic; that was not timed. A result that really is in nanoseconds
still overflows after 2262, with an error: docs/workflows.md lists where.
