# Wrong answers at the edges of the SQL

An independent check found five small defects: two hints with wrong formulas, `lpad` of a negative length, a subquery that took
`-0.0` for `0.0`, and two faults of `range`. Each belongs to a class. For each class there is now a test that enumerates its members
rather than picking examples, and most of those tests found more.

## Hints that recommend a formula

When a function is refused, as `stddev` was at the time, the error says what to write instead. The formula for the variance,
`avg(x * x) - avg(x) * avg(x)`, gave 0 or less when the mean was large. That for the median counted NULLs, and never averaged the middle pair.

**Why the tests missed it.** They checked that a hint contained some words. Nothing ran a hint.

`tests/test_hints.py` takes the formulas from the output of `baton check`, runs them on large means, NULLs, ties and even counts, and compares
them with DuckDB's function. It reads the list of functions from `dialects.rs`, so a new formula without a test fails. Writing down what each hint
should mean showed more errors: `arg_min` and `mode` were given the formula for `arg_max`, which itself chose a NULL first; `year` and `day`
were shown the month; and the sample by `id * 7919 % 1009 < 10` took every negative id. All are mended. `mode` and `quantile_cont` now get no formula.

## A constant or a column

DataFusion often has one implementation of a function for a constant argument and another for a column.

**Why the tests missed it.** They compared Baton's own kernels with DataFusion's, which were taken to define the truth. The random workflows
use a small set of functions, on ordinary values.

`crates/sql/tests/functions` calls every function in DataFusion's registry, and the operators and casts, with awkward values of 21 types. It
makes each call with every choice of which arguments are constants, with both kinds of kernel, and with each row alone and in a batch. All must agree.
Calls with several arguments use a fixed sample of types and values; `SWEEP=3 cargo test --release --workspace --test functions` takes a larger one.

| function | what differed |
| --- | --- |
| `map` | It compared only the total lengths of a batch's lists, so a row could silently get **another row's values**. |
| `array_has_any` | With a NULL list it gave false if the other was a constant, and otherwise NULL. |
| `array_concat` | Two NULL lists of different depths gave NULL alone, and `[NULL]` in a batch. |
| `nullif` | Of two constant lists, it told `-0.0` from `0.0`. |
| `lpad`, `rpad` | A negative length panicked. |
| `regexp_count`, `regexp_match`, `regexp_replace`, `split_part`, `array_position`, `lpad`, `rpad` | A row with a NULL gave NULL or an error, by which arguments were constants. For `regexp_count` it depended on the other rows. |

One option was to pass every argument as a column. That leaves one implementation, but some functions require constants, and it would have kept
the defects of `map` and `lpad`. We did not build it. Instead `plain/corrections.rs` keeps rows with a NULL away from these functions, and checks
the two lengths.

One difference was left, and the sweep allowed it by name: comparing a timestamp after 2262 with nanoseconds was an error.
That excuse hid [a bug](bugs/W37-an-open-ended-date-fails-a-run.md), and both are gone.

The series of dates and timestamps were replaced whole (`query/series.rs`). Reading DataFusion's code for the two known faults showed a third,
which is silent: `range` from 1 to 10 January by 2 days ended on the 7th. The sweep cannot see such a defect, since a constant and a column
are equally wrong. **Most functions are still compared only with themselves, and not with DuckDB.**

## Accepted, and then failing for its types

**Why the tests missed it.** Each refusal had a test, but nothing looked for a refusal that was missing.

The sweep also fails if an accepted call gives an error about types, or panics. `tests/test_accepted_types.py` does the same for aggregates, windows, joins
and subqueries, with a column of each of 24 types. These passed `check` and then failed, and are now refused: the negative of a timestamp, an
interval plus a number, `sum` of intervals, `to_date` and its kin of a type that they do not take, and `array_sum` and its kin of a list of lists.
`arrow_field` and `arrow_metadata` are gone. A call with an argument such as `$iteration`, whose value is not known yet, is
[tried too](bugs/W38-accepted-call-can-never-run.md).

## `-0.0` and NaN as keys

The two zeros are equal, but `1 / x` tells them apart. A correlated subquery is evaluated once for each distinct outer value, and that `DISTINCT` merged them.

**Why the tests missed it.** The comparison with the oracle allows floats to differ by 1e-9, so it cannot see the sign of a zero. The comparison of two plans
is exact, but every plan made the same mistake.

One option was to let grouping keep the sign of a key when all its rows agree. That would not have helped here, where both zeros occur. Another was a second
key for the sign, which does not extend to floats inside lists. So the subquery's key is now the value's bits (`algebra/exact.rs`), decoded where the subquery uses it.

`tests/test_zeros.py` states by hand which zero comes out of each kind of operator, and runs that with four orders of the rows and five plans.
Grouping, joins and windows were sound, and docs/workflows.md now has their rule. The test did find a flaw in our first fix: a NaN inside a list could have other bits on the
two sides of a join, by the plan, so the row lost its match. Lists and structs now hand on one NaN, as plain columns already did.
