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
which knows only byte strings. An accumulator for each function and type would be quicker, and was not built.

DataFusion refuses an `ORDER BY` inside a window's aggregate. So the keys become arguments before it sees the query, in groups too.

## What it costs

These take [2.4 to 3.7 times DuckDB's processor time](measurements.md#models-and-statistics), and none has been tuned. Since then a median
[sorts only the range that holds its place](strips.md).
