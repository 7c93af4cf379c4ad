# Ordering joins, and what else TPC-H and TPC-DS showed

Baton used to run joins in the order in which the analyst wrote them. This entry describes the rules that replaced that,
and the other changes that the 121 queries of TPC-H and TPC-DS led to. We use those queries as a stand-in for the joins
that analysts write, so no change here knows anything about them.

## The measurement

`bench/tpc` runs each query at scale 1 as a workflow of one step, on fresh workers, and then in DuckDB over the same
Parquet files. It checks every answer. The figure is Baton's processor time, less that of a workflow that reads nothing,
divided by DuckDB's. Both ran on 4 cores, where `baton run` starts 2 workers.

The host was shared and busy, and the crates without kernels were built at optimization level 1. Most queries take
0.05 to 0.5 s, and starting the workers takes about 0.1 s, so a single ratio can be off by a factor of two. The geometric
mean is steadier, but it too rises with the host's load, which slows Baton's processes more than DuckDB's threads.

| | load average, 32 cores | runs of each query | right | geometric mean | worst |
| --- | --- | --- | --- | --- | --- |
| before (700f9a2) | not noted | 1 | 114; 4 refused, 3 not finished after 8 s | 1.80 | 37.3 (TPC-DS 72) |
| with the first rules on joins | not noted | 1 | 117; 4 refused | 1.55 | 9.8 (TPC-DS 39) |
| with the operators and skipped row groups | about 45 | 1 | 121 | 1.29 | 4.8 (TPC-DS 37) |
| with unions, and our own decoder for integers and decimals | about 150 | 1 | 121 | 1.93 | 11.3 (TPC-DS 21) |
| the same | about 180 | 3 | 121 | 1.63 | 5.9 (TPC-DS 25) |
| with faster NULLs in that decoder | 130 to 185 | 3 | 121 | 1.44 | 5.3 (TPC-DS 40) |

The last two lines are from `bench/tpc --repeat 3`, in six parts that ran side by side. In the last, TPC-H alone has 1.01, and
four queries of TPC-DS are over 4: 15, 25, 40 and 54. DuckDB answers each of those in 0.03 to 0.1 s. The aim was a mean
within 1.5 and no query over 4, so the second half is not met. The later lines include other changes to the reading of
inputs, which we did not separate. In the first four, the cost of starting was measured once, and not in turns.

## Why not DataFusion's rules

DataFusion has no cost-based join ordering to borrow. It does have rules for the simpler rewrites below, but they work
on one query's `LogicalPlan`, know nothing of the loop, and do not keep our [rule on errors](errors-as-values.md). The
reasons in [one-optimizer](one-optimizer.md#datafusions-rules) still hold, so we took their ideas and none of their code.

## The rules

Each has a switch and a snapshot.

| rule | what it does |
| --- | --- |
| `factor-disjunctions` | Takes what all branches of an `OR` share out of it, and adds the filters on single tables that it implies. |
| `simplify-outer-joins` | Makes an outer join inner if a later condition drops its padded rows. |
| `filter-shared-steps` | Filters a step with several readers by the `OR` of what they ask for. |
| `infer-filters` | Copies a filter on a join key to the other side. |
| `order-joins` | Chooses the order, for inner, left, semi, anti and mark joins together. |
| `distribute-joins-over-unions` | Takes a join that drops most rows into the branches of a `UNION ALL`. |
| `reduce-by-semi-joins` | Thins out a subquery's rows by the keys that will ask for them, before they are grouped or indexed. |

**The search** is dynamic programming over subsets, for up to 9 tables, and its trees may be bushy. With more tables it
first joins the pairs that give the fewest rows, until 9 parts are left. A join without a key is avoided at any cost. The
written order stays unless the new one is priced at least a tenth lower.

**The estimates** come from the footers: the number of rows, each column's range, and about how many values it has. We
extended the estimator that the layout already had, so the choice of the build side goes by the same numbers. Parquet
does not mark unique keys, but a range that is no wider than its table is long is nearly as good a sign.

**The loop** enters through the price: a join that reads anything of the loop costs once for each iteration. A condition
that depends on the version is not tested until the rows vary anyway, so it cannot take a join into the loop.

**Errors.** A row whose join key is an error is paired with a row of errors, so its fate depends on the written order. An
analysis (`fallibility.rs`) finds the columns that may hold errors, and no rule moves or learns from a join on one of
those. All other joins commute even with failed rows in them. In a condition, false, error and true form an ordered set in
which `AND` is the least and `OR` the greatest, so factoring is exact. `tests/generator/joins.py` makes random workflows
of up to 11 tables, which are compared with the interpreter of the rule under six kinds of plan.

## Wrong guesses

- **That cost could decide inside the loop too.** The first version changed the plans of `bursts`, `upcoding` and
  `newcomers`. It made all claims of `upcoding` the build side of a join with a small carried table, and sent more rows to the
  coordinator. The sizes of what the loop makes are guesses. Now such joins are reordered only if that takes one out of the
  loop, or if the only table that varies is the largest.
- **That truer estimates cannot hurt.** `referrals` took 1.4 times the processor time. Its table of pairs now looked large,
  so the layout feared a hot provider, and no longer sharded it by provider. But a hot value has at most one group for each
  value of the other keys. With that bound the time is as before (1.01, by `bench/against`). So `referrals` is no longer
  a workflow that nothing was tuned on. A truer estimate for `a <> b` changed the layout of `routes` in the same way, and
  we dropped it.
- **That a range tells the number of values.** The order keys of TPC-H use a quarter of their range, so the orders seemed
  to match a quarter of their lines, and query 18 got a useless semi join. A whole table is now never used as a filter.
- **That skipping row groups would gain nothing**, because the largest fact tables are not sorted by date. But `inventory`
  and `catalog_sales` are, and most of the worst ratios read those. TPC-DS 21 went from 0.25 s to 0.03 s.

When the rules on joins were added, seven of the 198 plans that `bench/plans` compares changed: `referrals` at every size, where a semi join now comes before
a self join, and `trusted` at the smallest. Over Parquet files `labels` also changes on 64 workers, to one exchange fewer. In
a single run it took 0.93 of the processor time and 1.2 of the wall time.

## Why no row group is skipped

We built a rule that let a scan skip row groups by its stage's filters, and by the key ranges of the tables that it joins
(fc0c473). It is part of every line of the table above from the third on. We then removed it, for two reasons.

- A skipped row group is not decoded, so damage in it is not noticed. Which groups were skipped depended on the plan and on what
  the workers had cached. So the same workflow over the same damaged file could fail in one run and finish in the next. Baton
  promises that it cannot, and we found no way to keep that promise short of decoding everything.
- A footer whose least or greatest value is wrong would have lost rows under one plan and not under another.

The price is paid by queries that read a small part of a large, sorted table, such as TPC-DS 21 and 39. The main job reads all
its claims, and gained nothing from the rule. [docs/performance.md](../docs/performance.md) has the figures without it.

We built no Bloom filter for scans. It could spare only the decoding of other columns in pages that must be decompressed
anyway, and the join has a Bloom filter of its own.

## The operators

| what the profile showed | the change |
| --- | --- |
| Decimals were 128-bit Arrow arrays, were computed by the plain kernels, and were summed in 256 bits. | A batch of decimals that fit 64 bits is stored as narrow integers, and uses the integer kernels. Sums stay in 64 bits while their bounds allow. |
| Grouping sales by a customer's name and address hashed every text for every sale. | Key columns that a join took from one table are numbered once for each row of that table. |
| The decoder set the marks of NULLs one call at a time. | It packs 32 at once. |
| Each group's standard deviation was computed in big integers. | Small groups of whole numbers use 128-bit integers, and round in the same way. |

## Left

- When these figures were taken, pinning digested all numeric columns of a file, which was the largest item in the profiles of
  TPC-DS 25, 37 and 54. It now [leaves out those that the query does not read](pins-by-column.md).
- A rollup aggregates its input once for each level.
- As keys, and in `min` and `max`, decimals still take the general path.
