# Aggregate functions behind one trait

An aggregate function, such as `sum`, concerns the SQL front end, the optimizer, and the operators for groups and for
windows. This entry describes how all of them came to ask one trait, and how the variance was added as its first new user.

**Problem.** The aggregates were an enum, matched on in about ten files of three crates. Several matches had a default arm,
so a new variant would have compiled, and then run as `min`. The optimizer also passed two things to the evaluator as
DataFusion functions that it recognized by name: the range bucket of a value, and a hint of a filter's selectivity.

## The design

`crates/functions` has two traits. `Aggregate` gives a function's name, its types, whether it can fail, its accumulator,
and its results over a window's frames. These have no defaults, so none can be forgotten. `Accumulator` holds the state of
every group of one call, and says how rows and other states are merged into it. The crate's `lib.rs` has the steps for
adding a function.

The optimizer asks for properties, and each has a default that turns the optimization off. For example, `decomposition`
says that a result is the sum, the mean, the least or the greatest of partial results. Only then is a running window
spread over range buckets. `failure` is an enum, and both rewrites that depend on the kind of failure match on it without
a default arm.

| option | why not |
| --- | --- |
| DataFusion's `AggregateUDFImpl` and `GroupsAccumulator` | They take Arrow arrays and a group number for each row. Our fast paths depend on narrow integers with known bounds, and on runs and codes of groups. Not built. |
| A plan names the function by a string, which the operators look up | The compiler would check nothing. Not built. |
| One state object for each group | It costs a virtual call for each row. An accumulator costs one for each batch. Not built. |

A plan refers to a function, a function needs columns, and `columns` needed `plan` for its expressions. To break that
circle, the expressions moved into the crate `expr`. The range bucket and the selectivity hint became two variants of
`ExprKind` there. The evaluator now skips the hint, where it used to call a function.

**What later functions will need.** A call has a list of arguments, and a row is skipped if any is NULL, as `corr` and
`arg_min` require. No function has two arguments yet, so that path is not tested. A state can have columns of any type,
so a quantile can keep a list of values, and an ordered `string_agg` can take its sort keys as a further argument.
Constant parameters, such as a quantile's fraction or a sort direction, need one more field in `Signature`. A median that
does not gather its values in one place needs a rewrite in the optimizer as well.

## The variance

`aggregates/variance.rs` has `var_samp`, `var_pop`, `stddev_samp` and `stddev_pop`. DuckDB uses Welford's method, whose last
bits depend on the order of the rows, so that method was ruled out. We keep the [exact sums](exact-sums.md) of the values
and of their squares. A fused multiply-add splits a square into two floats without loss. Values beyond 1e120, or below
1e-120, may have no such square, and are added as big integers. The formula and the square root are evaluated in integers
and rounded once. `tests/test_variance.py` compares every bit with Python's `statistics`, which uses fractions.

We expected DuckDB to raise an error for a NaN or an infinite result, which would have needed a new kind of `Failure`.
Version 2.0.1 returns them, and so do we. Each result costs several allocations of big integers, which matters in a
window, where there is one for each row. A running variance is not spread over range buckets.

## A type of its own for an unrounded sum: built, and removed

A running sum of floats over range buckets joins the exact sum of the earlier buckets to every row
([hot-keys](hot-keys.md)). That sum is stored as a text, because only a column of text can be dictionary encoded. We guessed
that a struct of two floats and some bytes would cost little more. It was built in 86bfdda and removed in ad469aa:

| `bench/groupings running_floats --claims 3m --seed 11 --repeat 3 --earlier OTHER` | processor seconds | the text at fad8ed1, in turns |
| --- | --- | --- |
| a struct | 11.2 (10.8 to 11.4) | 5.1 (4.6 to 5.3) |
| a text again | 4.8 (4.8 to 5.1) | 4.9 (4.8 to 7.8) |

So it is still a text, but only `exact/unrounded.rs` knows that. A type of its own needs dictionary encoding for more than text.

## Speed

Processor seconds, as the median and range of three turns, of
`bench/groupings all --claims 3m --seed 11 --repeat 3 --earlier OTHER`. The host had 32 cores and a load of about 100, and
both builds had the crates without kernels at `opt-level = 1`. So a difference of a tenth would not show.

| query | fad8ed1 | with the trait |
| --- | --- | --- |
| `two_numbers` | 6.0 (4.9 to 6.4) | 5.3 (4.2 to 5.9) |
| `text_and_number` | 6.3 (6.2 to 6.7) | 6.3 (6.2 to 6.6) |
| `one_text` | 6.1 (5.9 to 6.1) | 6.2 (6.0 to 6.4) |
| `five_columns` | 2.0 (2.0 to 2.1) | 2.0 (1.9 to 2.1) |
| `fixed_key` | 4.1 (4.1 to 5.6) | 4.3 (3.6 to 4.3) |
| `joined_back` | 4.9 (4.9 to 5.8) | 5.1 (5.1 to 5.3) |
| `distinct_by_amount` | 7.2 (6.6 to 9.6) | 6.9 (6.5 to 7.2) |
| `distinct_by_policy` | 4.0 (3.6 to 6.1) | 4.6 (3.7 to 4.9) |
| `distinct_pairs` | 3.9 (3.8 to 4.6) | 4.0 (4.0 to 6.3) |

On the same claims, `time baton run examples/calibrate.yaml --data DATA --out OUT --workers 4` took 4.2 (3.5 to 4.9) before
and 3.9 (3.4 to 5.5) after, in ten turns. User time alone was 2.5 before and 2.7 after, and the ranges overlap. The plan and
the rows were the same.
