# Medians, correlations and aggregates with an order

An analyst who tried Baton on public claims had no median, and was told to write two windows by hand. Each new aggregate has to give the
same bits in any order of the rows, on any number of workers, and must not be a new way to run a worker out of memory.

## Covariance, correlation and regression

They are the variance with two columns. Its accumulator became `moments.rs`: exact sums of the arguments and of their products, each product as
two floats by a fused multiply-add, and big integers for rows with a value beyond 1e±120. A statistic is then a formula over those sums that is
rounded once. Welford's updates, which DuckDB uses, depend on the order of the rows, so they were no option.

## Quantiles

| option | for | against |
| --- | --- | --- |
| An accumulator that keeps the values, and selects at the end | Linear time, as in DuckDB. | A median of all claims gathers them on one worker, and operators do not spill. |
| Rounds of histograms that narrow the range | Linear, and nothing moves. | A new operator with a loop inside one version, and its own markers. |
| **A window that counts, and then `min` of the values at or past the place** | No new operator. A window over all rows is already spread by ranges, and spills. | It sorts. |

The window has `count(x)` up to each row's peers, and not `row_number()`. So no tie has to be broken, and `DISTINCT` comes with it.
`quantile_disc` takes its share as a decimal of 15 places: in floats `0.07 * 100` is above 7, and gives the eighth value where DuckDB gives the seventh.

## `arg_min`, `array_agg` and `string_agg`

The keys and then the value are packed into Arrow's row format, whose bytes compare as they do. `arg_min` is then `min` of those bytes, with
every window frame and every plan that `min` has. Ties go to the least value because that is the last key. The lists need one new accumulator,
which knows only byte strings.

To pack every row was half of an `arg_max`'s run. So with one key that compares as an integer, a group keeps its best key, and only the rows that have it go on to a `min` of the values.

DataFusion refuses an `ORDER BY` inside a window's aggregate. So the keys become arguments before it sees the query, in groups too.

## What it costs

A median of all rows takes [two thirds of DuckDB's processor time](measurements.md#models-and-statistics), and the others more than DuckDB. The floor is the reading: `sum(x)` takes 0.5 s against DuckDB's 0.17,
as a file is read and digested when it is pinned and again when it is decoded. `max(x + y)` by group took 1.0 s against 0.56, so `arg_max` is at that floor.

A median [sorts only the range bucket that holds its place](sorting-less.md). The rows of all others still went through the aggregate, which could make no use of them. If it has only quantiles,
they are now dropped (`settling/quantiles.rs`). A filter in the lowered query would do the same, but an error in it would fail a run that never reads that group's median.

| processor seconds of a whole run, the median of three | before | after |
| --- | --- | --- |
| dropped range buckets: all rows; by group | 0.94; 1.99 | 0.77; 1.38 |
| `arg_max` without packing | 1.98 | 0.95 |
| a piece of a row group reads only its own pages: `sum(x)` | 0.58 | 0.49 |

The last was found here, and serves any query: each of the three pieces of one of PyArrow's row groups read and digested the whole column. A piece still digests a block for each page that it
passes, so one row group of 160 MB, in 27 pieces, is still digested many times over.

Several quantiles of one value share a window. That was not timed. Beside other aggregates no range bucket is dropped.
