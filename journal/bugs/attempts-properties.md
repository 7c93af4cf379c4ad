# Attempts to break what the optimizer knows of its rows

An independent check of the fix for [unmatched rows that were taken for sharded](N-optimizer-unmatched-rows-were-taken-for-sharded.md),
and a search for other properties that are wrongly carried through an operator. It found no new bug.

**What the fix assumes.** A join that keeps its looked-up rows never has them broadcast, asked for or fetched. So if its
probing side is sharded, the other is too, by the same parts of the key. Both hold in `layout/join.rs`.

A scratch generator wrote workflows of 24 queries that read each other, three inputs of 30 to 300 rows and, in two of three,
daily batches, a state table and a carried table. They chain inner, outer, semi, anti and mark joins, groupings, grouping
sets, windows, rankings with limits, set operations and `unnest`, on repeated, constant, NULL and computed keys. Each ran on
three workers with `BATON_STRATEGY=shuffle` and one to four other strategies. Its sinks were compared with the oracle's, as bags of rows.

| What was tried | Workflows | Outcome |
| --- | --- | --- |
| Without the fix, to see that the generator finds the bug | 74 | Six gave wrong rows. With the fix, all six are right. |
| Integer keys. Some went with tracked errors, half of the rules, or waves, the grid and eager replanning | 118 | All agreed. |
| Keys of mixed numeric types, with `-0.0` | 47 | All agreed. |
| 10 queries over inputs of 7,500 to 75,000 rows, compared by counts and checksums | 31 | All agreed. |
| By hand: one key compared with two, in 32 joins for each of 11 types, among them text, lists, structs and floats with NaN | 11 | All agreed. |
| A carried table with no key column, or with one twice | 2 | Both refused. |

The fix's own test fails without it and passes with it. Reading `reuse/`, most of `layout/` and `cut/`, partial top-k and the
rewrites that move filters and joins showed no second case.

Not tried: faults, spilling, expressions that fail, and tables of millions of rows. A rewrite that only such sizes bring on
ran only if a random strategy forces it.
