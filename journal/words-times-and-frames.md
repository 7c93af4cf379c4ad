# Words, times, frames and gates

Four small cliffs, each found by an independent check or on the way to [joins on ranges](range-joins.md). `bench/cliffs` has the queries.
Figures are processor seconds of a whole run over 2 million claims, one run each, on a busy host. "After" is a build without link-time optimization, whose planning alone takes 0.2 s more.

| | before | after | DuckDB |
| --- | --- | --- | --- |
| counting each of 75 million words | 14.0 | 5.0; 6.1 in another run | 6.1 to 6.3 |
| only their number | 7.8 | 3.4 | 2.3 |
| a `RANGE` frame over a fixed order, 20 iterations | 1.75 | 1.57 | 28 |

## Words

| change | counting each word |
| --- | --- |
| none, in the same kind of build | 16.3 |
| `string_to_array` is a kernel of our own, and no longer goes to a sandbox; `unnest` gives a batch of items at a time; texts get their views without a branch | 10.1 |
| an aggregate whose rows mostly go to a few groups is not radix partitioned | 6.1 |

The kernel first declined nearly every batch, and so gained nothing: it allowed for a part for each byte, and batches are larger than was assumed.
The aggregate saw 95,000 groups and began to collect rows, though 37 of 38 words are among seventy. It now looks at the rows that it took to make those groups.
The count alone is still behind, as it makes the lists, and reading the column takes 1.5 s.

## Times

`filed + INTERVAL 1 HOUR` went through a calendar, at over 100 ns a row. An interval without months is a whole number of ticks, unless it has days in a zone that changes its clocks.
A duration was compared as an interval, by two functions in a sandbox, and is now compared as its ticks. A join on ten seconds fell from 7.5 s to 1.4, and one on `a.filed - b.filed <= INTERVAL 1 HOUR` from 4.4 to 1.5.

## Frames

The edges of `RANGE` frames were 30% of that loop. The plan was to remember them for a fixed order. That takes 8 bytes a row, a key for the cache, and does nothing for an order that moves or for a single iteration.
The merge was slow because each step waited for the last. It now counts, for sixteen rows at once, the places that come before each. Dates and timestamps take that way too. **Edges are still found in each iteration.**

The first version was no quicker. The loop ends by the last lane's target, so the compiler knew that lane's result, and took the vector apart to use that.

## Gates

`$last` stopped the work below a filter, but not below a join's own condition, where `FROM a JOIN b, s WHERE $last AND ...` puts it. Nor did it stop a subquery, which is joined above the filter.
A gate now also comes from a join's condition, from the other side of a join, from each arm of an `OR`, and from readers with different gates.

Busy milliseconds of a loop of 20 iterations over 2 million claims, one run each on a shared machine:

| Where the gate stands | Before | After |
|---|---|---|
| In a join's condition (three wordings) | 383, 390, 256 | 73, 91, 68 |
| Beside a scalar subquery | 165 | 40 |
| Beside `IN` | 270 | 65 |
| Beside a correlated subquery | 270 | 81 |
| In each arm of an `OR` | 344 | 70 |
| In readers with different gates | 108 | 61 |
| Wordings that were gated already | 55 to 70 | 74 to 127 |

The later runs were of a development build. Whether that, or noise, explains the last row was not tested.

## A large self-join

It was reported to take 650 bytes a claim. Three self-joins of 8 million claims by policy took 140 to 200 with memory to spare, and ended within 256 MiB on each of two workers. That workflow was not at hand, and nothing was changed for it but that a range is searched.
