# Earlier figures on one machine

These two sections stood in [journal/measurements.md](measurements.md#on-one-machine) until the figures of commit cb4532a
replaced them. Only their links have been changed, so "this page" means that one, and the aims are those of their time.
Several things here have not been measured again, such as Spark, the cost of saving, and the other workflows against DuckDB.

## What the checks cost

Most figures on this page were measured at 05b55ff or before. Since then Baton has gained checks that take time: it digests
its inputs, compiles each workflow in a sandbox first, and waits for two witnesses before it shows a version. **Most
workflows have become slower by about a tenth of a second**, which is 15% of `calibrate` at this size.

These are whole `baton run --workers 4` commands, on 16 cores of a 32-core host and 10 million claims (seed 32). The two
commits ran in turns, three times each, and the host became slower from turn to turn. A turn of `calibrate` is the median of
five runs, a turn of the next three is the median of three, and the others are single runs. All digests were equal.

| workflow | 05b55ff, seconds | b691905, seconds | ratio of the medians |
| --- | --- | --- | --- |
| `calibrate` | 0.56, 0.67, 0.72 | 0.71, 0.77, 0.79 | 1.15 |
| `rings` | 0.77, 0.80, 0.86 | 0.87, 0.90, 0.98 | 1.13 |
| `daily` | 0.35, 0.35, 0.39 | 0.41, 0.45, 0.46 | 1.26 |
| `offices` | 0.54, 0.58, 0.62 | 0.66, 0.74, 0.73 | 1.27 |
| `logistic` | 1.23, 1.19, 1.44 | 1.23, 1.36, 1.45 | 1.11 |
| `upcoding` | 1.58, 1.72, 1.70 | 1.43, 1.69, 1.72 | 0.99 |
| `bursts` | 0.89, 1.26, 1.25 | 1.09, 1.37, 1.27 | 1.01 |
| `rulebook` | 0.67, 0.90, 0.92 | 0.85, 0.96, 0.93 | 1.04 |
| `clearinghouse` | 0.77, 1.05, 1.00 | 0.90, 1.12, 1.03 | 1.04 |

```
baton gen /tmp/claims --claims 10000000 --seed 32 --streams
taskset -c 0-15 bench/cold-start examples/calibrate.yaml /tmp/claims OLD_BINARY target/release/baton
```

The journal says where that time goes, [at the start of a run](the-cost-of-a-start.md) and
[for each batch of a stream](inputs-by-content.md). The cost on a fleet has not been measured.

## On one machine

A quiet 32-core AMD EPYC host, of which each program gets 16 cores, at commit 76f68c9. A time is the whole
`baton run --workers 4` from a cold start, reading Parquet, with saving on. DuckDB's is the better of its two ways. Every
answer was checked. Figures are medians of three turns, with their range, on 10 million claims (seed 22) unless a row says
otherwise. **Three aims are missed**: bytes a claim, the second run, and spilling.

| work | Baton | against | ratio | aim |
| --- | --- | --- | --- | --- |
| `calibrate` | 0.73 s (0.67 to 0.80) | DuckDB, 41.2 s (38.8 to 42.6) | 56 | 10 |
| | | the [baseline](baseline.md), 8.05 s (7.89 to 8.18) | 11 | |
| | | the scoring pass alone, by hand, timed just after: 0.43 s (0.42 to 0.47) | Baton takes 1.7 times as long | |
| `calibrate` ¹ | 0.75 s (0.70 to 0.80) | Spark, 137 s (136 to 142) | 182 | 30 |
| `rings` ¹ | 1.20 s (1.10 to 1.28) | DuckDB, 13.0 s (12.8 to 14.8) | 11 | 3 |
| `daily` ¹ | 0.46 s (0.40 to 0.60) | DuckDB, 9.89 s (9.46 to 10.7) | 22 | 3 |
| `offices` ¹ | 0.69 s (0.62 to 0.80) | DuckDB, 19.2 s (18.6 to 19.7) | 28 | 3 |
| four workflows not tuned on ¹ | [below](#other-workflows), at 6d7d72f | DuckDB | 4.8 to 20 | 3 |
| `calibrate`, 100 million claims ² | 3.70 s (3.59 to 3.80) | 10 million, just after: 0.63 s (0.57 to 0.65) | 0.58 of the time a claim | 1 |
| its memory | **65.4 bytes a claim** (65.1 to 65.7) | | | 60 |
| an iteration, on 10,000 claims and a running cluster | 1.14 ms (1.07 to 1.18) | DuckDB, 62.5 ms (57.1 to 64.1) | 55 | 15 |
| saving, 15 turns ³ | 0.621 s (0.561 to 0.700) | without, 0.594 s (0.534 to 0.686) | adds 4.5% | 5% |
| a second run, with other rules | iterates after 0.022 s (0.019 to 0.024) | the first, 0.168 s (0.152 to 0.169) | **7.6** | 10 |
| one of 8 workers killed | next saved version after 0.073 s (0.069 to 0.087); if it is the coordinator, 0.087 s (0.082 to 0.093) | | | 2 s |
| a quarter of the memory, 100 million claims: 391 to 395 MiB ⁴ | 13.0 s (12.95 to 13.15); peak 332 to 338 MiB | free, 4.04 s (3.92 to 4.18) | **3.3** (3.1 to 3.3); within the budget | 3; within it |
| the same, 10 million claims: 74 to 75 MiB ⁴ | 2.29 s (2.21 to 2.42); peak 84, 85 and 99 MiB | free, 0.63 s (0.61 to 0.63) | **3.7** (3.6 to 3.8); **up to a third over the budget** | 3; within it |

The engine's last commit, c1453e9, on seed 23: `calibrate` took 0.89, 0.76 and 0.80 s, in turns with DuckDB (44.4 and 49.4 s)
and the baseline (8.27 and 10.6 s). Our time limit cut off their third turn.

¹ The other 16 cores were busy with another row. ² One more run, with the other 16 cores busy, took 5.33 s. At about 01e407e a run
took 6.60 s, but only 58 bytes a claim: [the sieve](sieve.md) trades the one for the other. ³ The ranges overlap, and are far wider than the margin to the aim.
⁴ For each worker, on a running cluster. A peak includes the program's pages, which a worker near its budget unmaps.
[Spilling](spilling.md) has other workflows, some of which miss too.

```
bench/compare calibrate --claims 10m --seed 22 --cores 16 --peers duckdb,duckdb-views,spark    # or any other workflow
bench/run calibrate --claims 100m --seed 22 --cores 16 --repeat 3
bench/cluster fixed-cost calibrate --claims 10k --seed 22 --cores 16    # likewise second-run, recovery --workers 8, and memory
```

`bench/without-saving.patch` and `bench/peers/limit.c` have their commands at their heads.

### Other workflows

Timed in the same way, in seconds, while the other 16 cores were busy with another row. The aim is 3.

**Not tuned on:** four that were [held out by lot](unseen-workflows.md), at 6d7d72f (seed 21). They are not wholly
unseen, as they were run once during the work on the planner. The last column is the earlier commit b44b8d8.

| workflow | its shape | Baton | DuckDB | ratio | Baton before |
| --- | --- | --- | --- | --- | --- |
| `watchlist` | a limit for each provider | 2.05 (1.92 to 2.08) | 40.2 (39.2 to 41.7) | 20 | 1.24 (1.21 to 1.44) |
| `bayes` | naive Bayes, by EM | 1.84 (1.76 to 2.02) | 18.3 (18.0 to 18.7) | 9.9 | 1.85 (1.79 to 2.10) |
| `benford` | a sliding window | 1.02 (1.00 to 1.19) | 8.00 (7.80 to 8.35) | 7.9 | 1.35 (1.14 to 1.68) |
| `referrals` | PageRank | 0.49 (0.45 to 0.61) | 2.38 (2.36 to 2.41) | 4.8 | 0.57 (0.56 to 0.67) |

`watchlist` had become slower. Its plan was then [mended](planner.md) (852bbbe), so its row below is not of unseen work.

**Tuned on:** the first six at 76f68c9 (seed 22), the others at 6d7d72f (seed 21).

| workflow | its shape | Baton | DuckDB | ratio | Baton before |
| --- | --- | --- | --- | --- | --- |
| `rulebook`, cut short | a large, changing rule set | 0.89 and 0.85 | 47.4, one run | about 53 | |
| `watchlist` | | 1.54 (1.46 to 1.63) | 42.8 (40.7 to 45.5) | 28 | |
| `upcoding` | text keys | 1.54 (1.53 to 1.81) | 36.0 (32.7 to 38.1) | 23 | |
| `clearinghouse` | one key with a third of the rows | 0.94 (0.92 to 1.03) | 18.0 (17.9 to 19.4) | 19 | |
| `bursts` | regroups every claim | 1.36 (1.28 to 1.45) | 19.7 (19.6 to 19.8) | 14 | |
| `logistic` | a floating-point model | 1.48 (1.41 to 1.56) | 13.6 (13.4 to 13.7) | 9.2 | |
| `velocity` | windows over all claims | 0.90 (0.79 to 1.07) | 15.1 (13.6 to 16.0) | 17 | 1.35 (1.28 to 1.40) |
| `percentile` | ranks every claim | 0.25 (0.25 to 0.26) | 4.20 (4.06 to 4.71) | 17 | 1.11 (0.94 to 1.27) |
| `quantiles` | one sort of all claims | 0.36 (0.32 to 0.40) | 3.43 (3.39 to 3.55) | 9.6 | 1.79 (1.73 to 1.85) |
| `ledger` | a carried row for each claim | 1.17 (1.04 to 1.24) | 9.95 (8.95 to 10.0) | 8.5 | 2.06 (1.83 to 2.16) |
| `backlog` | subqueries, and prose in the output | 1.18 (1.17 to 1.44) | 9.02 (8.88 to 9.24) | 7.7 | 3.06 (2.46 to 3.87) |
| `reach` | four `count(DISTINCT)` | 2.13 (1.80 to 2.24) | 15.4 (15.4 to 16.5) | 7.2 | 4.32 (4.31 to 4.53) |
| `export` | 7 million rows of output | 1.71 (1.62 to 1.77) | 7.76 (7.47 to 9.27) | 4.5 | 1.84 (1.76 to 1.87) |
| `labels` | connected components | 0.80 (0.67 to 0.83) | 2.82 (2.79 to 2.95) | 3.5 | 0.93 (0.90 to 1.07) |

The rest of `bench/workflows` was not timed in turns with DuckDB. Of the nine single queries in `bench/groupings`, **three
take more than a third of DuckDB's processor time** ([many groups](many-groups.md)).
