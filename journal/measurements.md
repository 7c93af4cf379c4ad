# Measurements

These are the runs behind [docs/performance.md](../docs/performance.md) up to commit ddb02e3, with their ranges and conditions.

## What the fixes since ae3bbdf cost

**All figures from [On one machine](#on-one-machine) on, and those in the README, are from before [these fixes](bugs/README.md).** This table compares
commit 8f4de52 with ae3bbdf. Both ran in three turns on a 32-core AMD EPYC virtual machine that ran nothing else.
In one turn of each, that machine itself had to wait for processors, which gave the slowest figures.
A figure is the median with the range in brackets.

| work | ae3bbdf | 8f4de52 |
| --- | --- | --- |
| `calibrate`, wall time | 0.68 s (0.58 to 0.82) | 0.66 s (0.60 to 1.56) |
| `rings`, wall time | 0.77 s (0.75 to 1.07) | 0.82 s (0.80 to 1.43) |
| `daily`, wall time | 0.61 s (0.58 to 0.65) | 0.71 s (0.65 to 1.16) |
| 42 queries of TPC-H and TPC-DS, processor time against DuckDB's, as a geometric mean | 0.95 (0.94 to 0.98) | 1.31 (1.29 to 1.35) |

So **the queries take about 40% more processor time**, and the three workflows up to 20% more wall time.

The causes were not measured apart. The queries' figure was 1.10 at commit c3446c1, by which every block of an input was hashed with BLAKE3,
and 1.34 at eb8067a. The likeliest cause of that step is [the check of a Parquet footer](bugs/N-inputs-a-damaged-footer-is-believed.md),
which decompresses a page of each column chunk twice. Each commit and each batch of a stream also asks for more evidence. Nothing was
measured on a fleet.

```
baton gen data --claims 20000000 --seed 1 --streams
baton run examples/calibrate.yaml --data data --out out --workers 4     # nine times; the time is the one that it prints
bench/tpc --only tpch tpcds_1 tpcds_7                                   # three times
```

## Lakes, forks and sweeps

These are from one sitting on a 32-core AMD EPYC virtual machine that ran nothing else, with the files in the page cache. Unless a row says otherwise, 4 workers
shared 16 cores, and the work is `calibrate` on 100 million claims. For the first three rows DuckDB wrote those in 100 partitions. A figure is the median of 3 to 9 turns, with its range.

| work | aim | measured | met? | command |
| --- | --- | --- | --- | --- |
| a total over 1 partition of 100, one turn | 2% of the bytes are read | 72 MB, against 7,038 with the filter hidden: 1.0% | yes | A |
| after 1% is appended | only that is decoded; 1.25 times a warm run | 1.0% of the values; 1.70 s (1.67 to 1.86), against 1.61 s (1.56 to 1.65) warm and 2.96 s (2.76 to 3.05) cold | yes | A |
| one cold iteration | 1.5 times the processor time that Polars takes to decode its columns | 14.8 s (14.5 to 15.6) against 11.2 s (11.2 to 11.9): 1.32 times | yes | A |
| a stream's batch of 100 rows, 1 in flight, 32 cores | no slower than ae3bbdf | 0.52 ms (0.49 to 0.52) against 0.83 ms (0.81 to 0.93) | yes | A |
| the same, 3 in flight | | 0.53 ms (0.50 to 0.54) against 0.39 ms (0.39 to 0.40) | **no** | A |
| 42 queries of TPC-H and TPC-DS, 4 cores | 0.9 of DuckDB's processor time | 1.17 times, as a geometric mean; the worst is 3.2 | **no** | B |
| submitting over a Delta table of 100,000 files, 3 workers, 32 cores | 1 s | 0.71 s (0.67 to 0.75) from a checkpoint; 1.39 s (1.30 to 1.42) from 100 commits without one | with a checkpoint | C |
| a run after an append to a plain folder of 100,000 files of 20 rows, 64 workers, 32 cores, one turn | 25 times the processor time for the same rows in 10 files | 42 s against 0.2 s: 205 times. It is submitted in 2.7 s | **no** | |
| a fork at version 90 of 100 | a quarter of a warm run | 0.22 s (0.21 to 0.31) against 1.47 s (1.44 to 1.47) | yes | D |
| a preview; `why --not` | | 0.16 s (0.14 to 0.47); 0.44 s (0.42 to 0.61) | | D |
| an amendment to the running loop | acknowledged within 0.5 s and two iterations | 0.08 s (0.04 to 0.14), which is about five iterations of this loop; saved after 0.37 s (0.27 to 0.39) | in seconds only | D |
| a sweep of 20 values, 10 million claims, on a fresh cluster | 4 times the processor time of one cold run | 93 s (82 to 97) against 5.0 s (4.9 to 5.1): 18.5 times | **no** | E |

```
python bench/lake.py FOLDER                               # A
bench/tpc --only tpch tpcds_1 tpcds_7 --repeat 3          # B
python bench/delta_table.py FOLDER                        # C
bench/experiments.py fork amend --claims 100m             # D
bench/experiments.py sweep --claims 10m                   # E
```

The journal says why [the sweep](forks.md#what-a-sweep-shares) and [the plain folder](who-lists.md#many-files) miss their aims.

## Loops in which every row matters

Processor seconds of a whole `baton run` on 10 million claims, with 4 workers on 16 cores of an AMD EPYC virtual machine with AVX2 that ran nothing else.
A figure is the median of three turns, with its range. Both builds gave the same digests. The workflows in `bench/unseen/` were written without
sight of the changes, and those in `held/` were neither read nor run until the changes were made.

| workflow | fc3fce1 | now | ratio |
| --- | --- | --- | --- |
| `balance` | 21.5 (21.0 to 21.9) | 13.9 (13.7 to 14.7) | 0.64 |
| `factors` | 32.2 (31.0 to 33.1) | 23.5 (22.4 to 24.0) | 0.73 |
| `fuzzy` | 74.6 (67.0 to 89.9) | 17.6 (16.4 to 18.3) | 0.24 |
| `huber` | 18.1 (18.0 to 24.2) | 9.0 (8.6 to 9.3) | 0.50 |
| `lags` | 15.4 (15.2 to 18.3) | 11.0 (10.6 to 11.5) | 0.71 |
| `tariff` | 12.6 (11.9 to 13.8) | 7.4 (7.3 to 7.5) | 0.59 |
| **these six of `held/`**, as a geometric mean; the aim of 0.4 is **not met** | | | **0.53** |
| the six of `open/`, which were tuned on | | | 0.48 (0.20 to 0.83) |
| `kmeans` | 41.0 (37.4 to 43.2) | 7.8 (7.2 to 7.8) | 0.19 |
| `bayes` | 19.1 (18.9 to 20.7) | 11.8 (11.7 to 12.0) | 0.62 |
| `logistic` | 15.3 (15.0 to 16.2) | 13.5 (12.7 to 13.6) | 0.89 |
| `calibrate` | 4.8 (4.8 to 4.9) | 4.8 (4.7 to 4.9) | 0.99 |
| `mean_score` | 12.6 (12.2 to 12.6) | 12.7 (12.2 to 13.4) | 1.00 |
| `rings` | 5.4 (5.3 to 5.9) | 5.6 (5.3 to 5.9) | **1.04** |

From 10 to 30 million claims, in one turn, the sum of the workers' peak sizes grows by 40 bytes a claim for `logistic` (69 at fc3fce1), and by 108 for
`kmeans` (120). The aim is 40. These loops still take [3 to 7 times as long as hand-written C](every-row.md#the-floors).

```
baton gen data --claims 10000000 --seed 7
taskset -c 0-15 bench/against OLD_BINARY data bench/unseen/held/*.yaml
```

## Sharing a fleet, and fixed costs

These compare with fc3fce1, in turns, on a 32-core AMD EPYC virtual machine that ran nothing else. The workers are processes with one thread each, beside three etcd members, and both
builds gave the same digests. A tiny run's figure is the median of 8 or 12, with its range. The first two rows have a figure for each of two seeds.

| work | aim | fc3fce1 | now | met? |
| --- | --- | --- | --- | --- |
| [235 runs of three sizes](one-queue.md#on-real-processes) on 10 workers: the worst size's 99th percentile, against its time alone | 4 times | 6.9, 8.2 | 2.3, 2.2 | yes |
| the same, and the scheduler is killed | 6 times | 7.4, 8.8 | 2.5, 2.1 | yes |
| ten iterations of a filter over 10,000 claims, 10 workers: by `baton run` | a third | 159 ms (95 to 172) | 106 ms (79 to 120) | **no** |
| by HTTP | | 108 ms (88 to 164) | 75 ms (66 to 80) | **no** |
| by Python | | 167 ms (109 to 202) | 100 ms (90 to 115) | **no** |
| on 500 workers, each run through one that has had none: by `baton run` | a third | 380 ms (240 to 428) | 309 ms (289 to 344) | **no** |
| an iteration of `calibrate` on 10,000 claims, 1 in flight | 0.4 | 2.09 ms | 1.92 ms | **no** |
| 3 in flight | | 0.99 ms | 0.89 ms | **no** |

```
bench/fixed-costs --turns 12 --long-turns 2
bench/fixed-costs --workers 500 --turns 8 --long-turns 0
```

The journal has [what a machine's death costs](one-queue.md#a-machines-death). What [narrow ways](narrow-ways.md) gain a wide run was not measured.

## Models and statistics

Processor seconds of a whole `baton run` on two workers, against the call alone in the other's own process. A figure is the median of three turns, with its range,
from `bench/analyst.py`, which compares the answers. **The host was busy**, so go by the ratios.

| work | Baton | the other | ratio | at first | aim |
| --- | --- | --- | --- | --- | --- |
| LightGBM, 500 trees of 63 leaves, a million rows of 20 features | 3.1 (3.0 to 3.7) | 30.5 (29.6 to 32.9) | 0.10 | 0.40 | 0.5 |
| XGBoost, 500 trees of depth 6, the same rows | 4.3 (4.2 to 4.7) | 18.6 (18.0 to 18.9) | 0.23 | 0.69 | 0.5 |
| the median of 20 million values, against DuckDB | 0.66 (0.62 to 0.68) | 0.98 (0.97 to 1.22) | 0.67 | 2.8 | under 1 |
| the same in 1,000 uneven groups | 1.39 (1.28 to 1.41) | 1.32 (1.17 to 1.35) | 1.05 | 2.8 | |
| `corr` in those groups | 1.31 (1.30 to 1.43) | 0.73 (0.72 to 0.85) | 1.8 | 2.4 | |
| `arg_max` in those groups | 0.95 (0.95 to 0.96) | 0.57 (0.55 to 0.57) | 1.7 | 3.7 | |

Another sitting gave 0.72, 1.24, 2.1 and 1.7 for the last four.

## On one machine

These figures are of commit cb4532a, and "old" is commit 05b55ff. They were taken in one sitting, on new data, on a 32-core
AMD EPYC virtual machine that ran nothing but these benchmarks. Unless a note says otherwise, each program had 16 cores, and a time is
that of a whole `baton run --workers 4` from a cold start, reading Parquet, with saving on. Processor time is user and system
time of all its processes. The programs ran in turns, three times each, and a figure is the median with the range in brackets.
[The raw output](../bench/results/one-machine) is kept, and so are [the earlier figures](earlier-figures.md).

### The aims

**Most of these aims are missed, wholly or in part.**

| work | aim | measured | met? | command |
| --- | --- | --- | --- | --- |
| `calibrate`, 40 million claims | no more processor time than an expert's Numba program | 11.9 s (11.1 to 12.6) against 10.3 s (10.2 to 10.4), which is 1.16 times as much | **no** | A |
| | a fifth of the wall time of an expert's DuckDB program | 1.20 s (1.13 to 1.25) against 5.64 s (5.44 to 5.93), which is 1/4.7 | **no** | A |
| | a fifth of the wall time of an expert's Polars program | the same against 4.66 s (4.51 to 4.74), which is 1/3.9 | **no** | A |
| each of 18 variants of `calibrate`, 10 million claims | half of old's processor time | 15 take 0.21 to 0.44 of it; `all_flagged` takes 0.59, `rules_come_and_go` 0.71 and `mean_score` 0.90 | **not by three** | B |
| the variant `case_when`, whose output is `calibrate`'s ¹ | within 1.15 times `calibrate` | processor time 4.84 s (4.68 to 5.01) against 4.28 s (4.25 to 4.62), which is 1.13 times; wall time 1.08 times | yes, narrowly | B |
| four workflows that regroup their claims in each iteration | half of old's processor time | `reach` takes 0.36 of it, `bursts` 0.59, `rings` 0.61 and `upcoding` 0.69 | **only by `reach`** | B |
| the 33 other workflows | none slower than old | four take 6 to 10% more processor time, and nine take 1 to 11% more wall time; the geometric means are 0.81 and 0.87 of old's | **no** | B |
| TPC-H and TPC-DS at scale 1 ² | all 121 answers right | 121 | yes | C |
| | processor time within 1.5 times DuckDB's, as a geometric mean | 1.04 times (TPC-H 0.72, TPC-DS 1.12) | yes | C |
| | no query over 4 times | TPC-DS 37 takes 4.50 times; the next is TPC-DS 21, with 3.83 | **not by one** | C |
| `calibrate`, 100 million claims ³ | a peak of 45 bytes of memory a claim | 53.1 (53.0 to 53.2) | **no** | D |
| | with a quarter of that memory, the same answer within the budget | the same answer, with a peak of 263 MiB a worker (259 to 268) in a budget of 317 to 320 MiB | yes | D |

```
bench/compare calibrate --claims 40m --seed 142 --cores 16 --peers expert-numba,expert-polars,expert-duckdb,OLD_BINARY    # A
baton gen /tmp/claims --claims 10000000 --seed 141 --streams
taskset -c 0-15 bench/against OLD_BINARY /tmp/claims examples/*.yaml bench/workflows/variants/*.yaml bench/workflows/*.yaml    # B
bench/tpc --repeat 3    # C
bench/cluster memory calibrate --claims 100m --seed 143 --cores 16    # D
bench/compare calibrate --claims 10m --seed 141 --cores 16 --peers duckdb-views    # E, below
```

A, C and E check every answer against DuckDB's. B checks that both commits give the same digest in every run. C ran at the
same time as D and the first part of E. Their timed programs had different cores, but DuckDB could use all cores while it computed the right answer for E.

¹ Each of the two took turns with old, and not with the other. The margin is smaller than the ranges.

² Both engines had 4 cores. The 0.133 s that it takes to start Baton's workers is subtracted. Many queries take about as long as
that, so a single ratio is uncertain.

³ On a running cluster. DuckDB is too slow at this size, so we had D compare each answer with old's output instead. The small budget
costs much time: the run takes 12.5 s (12.4 to 14.3) against 2.25 s (2.22 to 2.43), or **5.6 times as long, where an earlier aim was 3**.

[Containing a bad workflow](the-cost-of-a-start.md#containment-measured-again) adds 4.0% to the wall time of `calibrate` on 10 million
claims, **where the aim was 3%**.

### Two comparisons

Both are of `calibrate`. The first shows what an analyst gains who leaves the SQL as it is. The second shows how Baton, given that
same SQL, compares with [programs that were written by hand](../bench/peers/expert/README.md) for this one workflow. Only Baton saves
its state on the way. Times are in seconds.

| **the same SQL**, 10 million claims (E) | wall time | times Baton's | processor time | times Baton's |
| --- | --- | --- | --- | --- |
| Baton | 0.50 (0.46 to 0.51) | | 4.28 (4.09 to 4.44) | |
| DuckDB, in a loop, with the steps as views | 38.8 (38.2 to 40.5) | 78 | 459 (447 to 476) | 107 |

DuckDB's other way, which stores the steps that several others read, was not timed in this sitting.

| **an expert's rewrite**, 40 million claims (A) | wall time | times Baton's | processor time | times Baton's |
| --- | --- | --- | --- | --- |
| Baton, from the SQL | 1.20 (1.13 to 1.25) | | 11.9 (11.1 to 12.6) | |
| old, from the SQL | 1.83 (1.66 to 1.96) | 1.5 | 25.9 (23.0 to 27.7) | 2.2 |
| Numba, by hand | 2.46 (2.32 to 2.47) | 2.0 | 10.3 (10.2 to 10.4) | 0.86 |
| Polars, by hand | 4.66 (4.51 to 4.74) | 3.9 | 24.0 (23.9 to 25.0) | 2.0 |
| DuckDB, by hand | 5.64 (5.44 to 5.93) | 4.7 | 72.0 (69.5 to 75.1) | 6.1 |

### Every workflow against 05b55ff

These are from command B, on 10 million claims. Times are in seconds, a ratio is that of the medians, now over old, and a
bold ratio misses its aim. **Over all 56 workflows the geometric mean is 0.73 for wall time and 0.62 for processor time.**

| workflow | wall time, old | now | ratio | processor time, old | now | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `calibrate` | 0.65 (0.56 to 0.68) | 0.48 (0.47 to 0.51) | 0.74 | 7.88 (6.59 to 7.96) | 4.28 (4.25 to 4.62) | 0.54 |

**Variants of `calibrate`.** The aim is half of old's processor time. The six that are marked † were given to us. We wrote
the other twelve ourselves during the work, and all 18 were at hand for tuning, so none of them shows how an unseen variant will do.

| workflow | wall time, old | now | ratio | processor time, old | now | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `all_flagged` † | 1.79 (1.74 to 1.96) | 1.05 (1.02 to 1.10) | 0.59 | 14.04 (13.91 to 14.42) | 8.23 (7.92 to 8.98) | **0.59** |
| `bands` | 1.16 (1.10 to 1.24) | 0.70 (0.69 to 0.74) | 0.61 | 16.00 (15.13 to 17.07) | 6.35 (6.18 to 6.48) | 0.40 |
| `by_provider` † | 1.21 (1.10 to 1.23) | 0.92 (0.88 to 0.92) | 0.76 | 16.36 (14.34 to 16.81) | 6.70 (6.56 to 6.90) | 0.41 |
| `case_when` † | 1.08 (1.04 to 1.15) | 0.52 (0.51 to 0.53) | 0.48 | 14.70 (14.09 to 15.80) | 4.84 (4.68 to 5.01) | 0.33 |
| `centres` | 1.42 (1.41 to 1.50) | 0.77 (0.72 to 0.78) | 0.54 | 20.10 (19.94 to 21.30) | 7.87 (7.71 to 8.12) | 0.39 |
| `like_notes` † | 1.26 (1.18 to 1.27) | 0.57 (0.56 to 0.58) | 0.45 | 17.07 (16.28 to 17.50) | 5.76 (5.51 to 5.84) | 0.34 |
| `linear` | 0.81 (0.81 to 0.84) | 0.48 (0.48 to 0.49) | 0.60 | 10.41 (10.27 to 10.80) | 4.35 (4.15 to 4.48) | 0.42 |
| `logistic_weights` † | 1.85 (1.65 to 1.87) | 0.63 (0.61 to 0.67) | 0.34 | 26.81 (23.95 to 27.43) | 5.61 (5.24 to 6.09) | 0.21 |
| `mean_score` | 0.97 (0.97 to 1.01) | 0.89 (0.89 to 0.93) | 0.92 | 13.35 (13.29 to 13.97) | 11.96 (11.72 to 12.74) | **0.90** |
| `ratio` | 1.04 (1.03 to 1.09) | 0.55 (0.54 to 0.56) | 0.53 | 14.41 (14.32 to 15.17) | 4.83 (4.78 to 5.09) | 0.34 |
| `rules_come_and_go` | 0.67 (0.65 to 0.68) | 0.56 (0.55 to 0.57) | 0.84 | 7.98 (7.89 to 8.23) | 5.63 (5.49 to 5.77) | **0.71** |
| `sigmoid_of_rule_score` † | 1.27 (1.16 to 1.29) | 0.54 (0.51 to 0.55) | 0.43 | 17.84 (16.50 to 18.38) | 5.13 (4.66 to 5.18) | 0.29 |
| `subqueries` | 0.84 (0.84 to 0.96) | 0.47 (0.47 to 0.48) | 0.55 | 11.32 (11.15 to 12.79) | 4.22 (4.07 to 4.28) | 0.37 |
| `top_scores` | 1.30 (1.30 to 1.38) | 0.63 (0.58 to 0.63) | 0.49 | 19.09 (18.67 to 19.84) | 4.81 (4.63 to 5.35) | 0.25 |
| `tree` | 1.01 (0.90 to 1.21) | 0.50 (0.48 to 0.51) | 0.50 | 13.88 (12.31 to 16.79) | 4.82 (4.49 to 4.88) | 0.35 |
| `two_cutoffs` | 0.98 (0.96 to 1.06) | 0.61 (0.60 to 0.62) | 0.62 | 13.67 (13.38 to 14.42) | 5.32 (5.21 to 5.65) | 0.39 |
| `two_keys` | 0.84 (0.83 to 0.84) | 0.53 (0.52 to 0.55) | 0.63 | 11.08 (11.01 to 11.08) | 4.88 (4.80 to 4.98) | 0.44 |
| `weights_by_channel` | 1.18 (1.16 to 1.18) | 0.63 (0.62 to 0.64) | 0.54 | 16.55 (16.40 to 16.69) | 5.87 (5.84 to 5.89) | 0.35 |
| geometric mean | | | 0.56 | | | 0.39 |

**Workflows that regroup.** The aim is half of old's processor time, and all four were tuned on.

| workflow | wall time, old | now | ratio | processor time, old | now | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `bursts` | 0.93 (0.85 to 1.09) | 0.61 (0.58 to 0.67) | 0.66 | 11.57 (11.02 to 12.39) | 6.88 (6.67 to 7.10) | **0.59** |
| `reach` | 2.05 (2.00 to 2.12) | 0.86 (0.85 to 0.90) | 0.42 | 28.12 (27.74 to 29.44) | 10.09 (10.07 to 11.02) | 0.36 |
| `rings` | 0.80 (0.78 to 0.81) | 0.54 (0.52 to 0.54) | 0.67 | 8.63 (8.17 to 8.65) | 5.24 (4.78 to 5.24) | **0.61** |
| `upcoding` | 1.67 (1.63 to 1.75) | 1.19 (1.08 to 1.28) | 0.71 | 21.12 (21.02 to 22.26) | 14.62 (13.24 to 16.35) | **0.69** |
| geometric mean | | | 0.60 | | | 0.55 |

**The others.** The aim is that none is slower than old. The wall times of `daily`, `offices`, `backlog` and `watchlist` lie wholly above
old's range, and so does the processor time of `offices`. For the other bold ratios the ranges overlap or touch.

`bayes`, `benford` and `watchlist` were then [held out from tuning](unseen-workflows.md), although the plan of `watchlist` was
[mended once](planner.md) before 05b55ff. They have gained little or nothing. `referrals` was held out too, but it is no longer untuned,
because [an estimate was mended for it](join-ordering.md#wrong-guesses).

| workflow | wall time, old | now | ratio | processor time, old | now | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `backlog` | 1.01 (0.98 to 1.03) | 1.11 (1.07 to 1.13) | **1.10** | 10.04 (9.52 to 10.36) | 8.80 (8.77 to 9.45) | 0.88 |
| `bayes` | 1.58 (1.55 to 1.72) | 1.55 (1.50 to 1.56) | 0.98 | 21.17 (19.59 to 22.68) | 19.91 (19.34 to 19.92) | 0.94 |
| `benford` | 0.79 (0.76 to 0.79) | 0.74 (0.72 to 0.79) | 0.94 | 7.12 (7.00 to 7.36) | 6.63 (6.49 to 7.03) | 0.93 |
| `buckets` | 0.88 (0.80 to 0.93) | 0.87 (0.85 to 0.90) | 0.99 | 12.09 (11.12 to 12.81) | 11.52 (11.44 to 11.79) | 0.95 |
| `budgets` | 1.90 (1.88 to 2.16) | 2.06 (1.97 to 2.16) | **1.08** | 21.53 (20.47 to 25.29) | 22.88 (21.86 to 25.55) | **1.06** |
| `clearinghouse` | 0.77 (0.75 to 0.85) | 0.76 (0.76 to 0.81) | 0.99 | 9.85 (9.56 to 10.95) | 8.96 (8.65 to 9.55) | 0.91 |
| `daily` | 0.36 (0.35 to 0.36) | 0.39 (0.38 to 0.39) | **1.09** | 2.83 (2.80 to 2.91) | 2.45 (2.45 to 2.53) | 0.87 |
| `export` | 1.56 (1.48 to 1.60) | 1.24 (1.20 to 1.25) | 0.80 | 10.32 (9.71 to 10.34) | 8.10 (7.02 to 8.50) | 0.79 |
| `keywords` | 0.61 (0.56 to 0.70) | 0.45 (0.44 to 0.46) | 0.73 | 7.76 (7.28 to 9.05) | 5.12 (5.04 to 5.47) | 0.66 |
| `kmeans` | 3.85 (3.47 to 4.32) | 3.41 (3.14 to 3.45) | 0.89 | 44.73 (42.89 to 51.40) | 40.92 (39.64 to 43.06) | 0.91 |
| `labels` | 0.70 (0.66 to 0.70) | 0.41 (0.40 to 0.44) | 0.59 | 6.61 (6.59 to 6.62) | 3.61 (3.57 to 3.82) | 0.55 |
| `ledger` | 1.01 (0.99 to 1.10) | 0.99 (0.98 to 1.05) | 0.98 | 8.01 (7.85 to 8.88) | 7.18 (7.13 to 7.84) | 0.90 |
| `logistic` | 1.14 (1.08 to 1.58) | 1.27 (1.12 to 1.49) | **1.11** | 13.57 (12.58 to 19.46) | 14.44 (13.13 to 17.12) | **1.06** |
| `manyrules` | 1.65 (1.60 to 1.70) | 1.60 (1.55 to 1.66) | 0.97 | 19.65 (19.40 to 20.67) | 11.48 (11.08 to 11.62) | 0.58 |
| `needles` | 0.55 (0.53 to 0.55) | 0.50 (0.46 to 0.50) | 0.91 | 3.75 (3.62 to 3.96) | 3.02 (2.90 to 3.06) | 0.81 |
| `newcomers` | 0.90 (0.85 to 0.92) | 0.74 (0.70 to 0.75) | 0.82 | 10.23 (9.50 to 10.50) | 7.18 (6.75 to 7.84) | 0.70 |
| `offices` | 0.56 (0.52 to 0.56) | 0.62 (0.60 to 0.63) | **1.11** | 4.30 (4.21 to 4.41) | 4.71 (4.65 to 4.80) | **1.10** |
| `peer_groups` | 2.02 (1.94 to 2.12) | 0.72 (0.70 to 0.74) | 0.36 | 28.36 (27.89 to 30.15) | 8.76 (8.63 to 9.15) | 0.31 |
| `percentile` | 0.25 (0.24 to 0.26) | 0.26 (0.26 to 0.27) | **1.04** | 2.37 (2.16 to 2.42) | 2.37 (2.32 to 2.51) | 1.00 |
| `playbook` | 0.83 (0.76 to 0.83) | 0.80 (0.78 to 0.80) | 0.97 | 10.32 (9.55 to 10.53) | 9.71 (9.38 to 9.83) | 0.94 |
| `quantiles` | 0.39 (0.38 to 0.39) | 0.36 (0.36 to 0.39) | 0.92 | 4.19 (4.15 to 4.24) | 3.77 (3.75 to 3.95) | 0.90 |
| `referrals` | 0.40 (0.38 to 0.42) | 0.40 (0.40 to 0.42) | 1.00 | 4.50 (4.33 to 4.69) | 4.34 (4.26 to 4.37) | 0.96 |
| `routes` | 2.08 (2.02 to 2.20) | 1.48 (1.46 to 1.56) | 0.71 | 26.56 (25.55 to 27.46) | 19.07 (18.85 to 19.57) | 0.72 |
| `rulebook` | 0.85 (0.78 to 0.89) | 0.80 (0.77 to 0.84) | 0.95 | 11.05 (10.33 to 11.46) | 10.54 (10.05 to 11.03) | 0.95 |
| `sprees` | 3.16 (2.91 to 3.35) | 2.50 (2.48 to 2.59) | 0.79 | 39.13 (36.76 to 41.76) | 29.07 (29.05 to 30.91) | 0.74 |
| `standing` | 1.05 (1.03 to 1.17) | 0.80 (0.78 to 0.82) | 0.76 | 14.66 (14.50 to 16.22) | 10.34 (10.09 to 10.45) | 0.71 |
| `stumps` | 1.54 (1.50 to 1.66) | 1.55 (1.51 to 1.58) | **1.01** | 19.74 (19.12 to 21.86) | 19.47 (18.88 to 19.92) | 0.99 |
| `triage` | 1.67 (1.65 to 1.83) | 1.79 (1.77 to 1.88) | **1.07** | 17.32 (16.84 to 19.69) | 18.59 (18.57 to 19.34) | **1.07** |
| `trusted` | 1.53 (1.50 to 1.55) | 0.39 (0.39 to 0.40) | 0.26 | 18.77 (18.66 to 20.05) | 4.34 (4.25 to 4.36) | 0.23 |
| `twins` | 0.41 (0.39 to 0.44) | 0.41 (0.40 to 0.42) | 0.99 | 4.44 (3.92 to 4.82) | 3.99 (3.87 to 4.09) | 0.90 |
| `velocity` | 0.85 (0.84 to 0.92) | 0.72 (0.71 to 0.77) | 0.85 | 10.01 (9.55 to 10.91) | 8.24 (7.95 to 8.88) | 0.82 |
| `watchlist` | 1.28 (1.27 to 1.28) | 1.33 (1.31 to 1.33) | **1.04** | 12.95 (12.76 to 13.08) | 12.90 (12.74 to 12.97) | 1.00 |
| `zscore` | 0.75 (0.70 to 0.76) | 0.68 (0.63 to 0.70) | 0.91 | 9.76 (9.49 to 10.28) | 8.73 (8.42 to 9.29) | 0.89 |
| geometric mean | | | 0.87 | | | 0.81 |

## What TLS costs

An open and a secured cluster in turns, each new, with three etcd members, on a busy 32-core host at commit 8eb3b8f.
Medians and ranges. On so busy a host the times say little, and processor time more.

| calibrate | time, open | secured | workers' processor time, open | secured |
| --- | --- | --- | --- | --- |
| 10 million claims, 4 workers, 16 cores, 9 turns | 1.88 s (1.11 to 3.95) | 1.73 s (1.27 to 2.19) | 11.1 s (10.3 to 14.2) | 11.8 s (10.8 to 12.7) |
| 1 million claims, 64 workers, 5 turns | 1.57 s (1.22 to 2.05) | 2.26 s (1.74 to 2.65) | 10.0 s (8.7 to 10.7) | 12.8 s (11.2 to 13.6) |

`bench/tls calibrate --claims 10m --cores 16 --repeat 9` measures the first row. Bytes cost 0.6 processor seconds more
for each GB (`cargo bench -p baton-net`). It was not measured on a fleet. See [journal/security.md](security.md).

## On a fleet

These figures are of commit b90ce791, and "old" is commit 05b55ff on the same machines. There were 40 virtual machines of 8 cores and
32 GiB, with a one-thread worker of 3 GiB on each core. One more machine had three etcd members and the client. The machines' traffic
goes through tunnels that use their cores. Unless a row says otherwise, the input is 10 billion synthetic claims, and a time is from
submit until the client has written the last row. **Each figure is a single run, and old and new did not alternate**: old ran first.
[Every run is kept](../bench/results/forty-machines), with its counters and its digest, and so are
[the earlier figures](earlier-fleet-figures.md).

```
bench/fleet-machine catalog --host A --dir DIR                                       # on one machine
bench/fleet-machine workers --host B --dir DIR --catalog A --count 8 --expect 320    # on each of the others
bench/fleet calibrate --cluster B:7420 --claims 10b --workers 320 --seed 12          # the same seed again is warm
```

| work | aim | measured | met? |
| --- | --- | --- | --- |
| `calibrate`, cold, five new seeds | a median of at most 1.2 times old's warm run, which took 20.4 and 20.3 s | 18.2, 19.0, 14.0, 16.6 and 14.0 s, so 0.81 times. Old took 65.9 s, in five epochs. | yes |
| | the slowest within 1.25 times the median; no epoch lost | 1.15 times; one epoch each. A sixth run, on restarted workers, took 19.0 s. | yes |
| `calibrate`, warm | 0.4 of old's | 5.9 and 5.8 s, so 0.29 | yes |
| bytes sent before the loop | 7 a claim | 6.5, by the machines' own counters. Old sent 27. | yes |
| a machine destroyed while loading | the same digest, at most 8 s later | 19.4, 21.1 and 27.0 s, where those seeds had taken 18.2, 19.0 and 14.0 s ¹ | **not the third** |
| a machine destroyed in the loop | the same | 21.3 s against 16.6 s ¹ | yes |
| the coordinator's machine destroyed | the same | Both attempts missed the coordinator. | **not measured** |
| input read again after a death | twice the dead machine's share | The survivors together read each value once. | yes |
| 0.5% loss and 20 ms of jitter on the workers' links | no epoch lost; 1.5 times the time | No epoch was lost, but it took 30.4 s: 1.67 times that seed's run, and 1.83 times the median. | **no** |
| `logistic` after `calibrate` | no column read twice; first saved version in a third of old's time | Nothing was read from the source, and a version was saved after 4.7 s. Old had saved none after 60 s. | yes |
| `rings`, 14 iterations | an iteration in a quarter of old's time and bytes | 2.1 s and 14 GiB on average, from the second on. Old took 14 s and 75 GiB on another such fleet ². | yes |
| `bursts`, `daily`, `offices` | they finish, and lose no epoch | 57.5, 57.1 and 52.3 s ³ | not shown for `daily` |
| a sink of 100 million rows in one version | no worker sorts twice its even share | `export` on 3 billion claims gave 127 million rows in 15.5 s. The busiest worker sorted 1.14 times its share. | yes |
| 160 workers against 320, on 5 billion claims | 320 are 1.8 times as fast | 9.9 s against 16.8 s: **320 are slower** ⁴ | **no** |
| 1,000 workers of 1 GiB, on 2 billion claims | the digest of 320 workers; no epoch lost | the same digest, in one epoch and 18.7 s. 320 took 8.6 s. | yes |
| 120 analysts, without thinking time | twice old's workflows an hour | 7,667 against 3,323 ⁵ | yes |
| | a small run's 99th percentile within 4 times its time alone | 83 s, with a median of 31 s. Old had 113 and 8 s. | **no, by far** |
| 1 billion claims as Parquet in S3, on 64 workers | each needed byte fetched about once | 24.36 GB, of about 24.3 GB that are needed; 16.4 s in all ⁶ | yes |
| | also with a death | | **not measured** |

1. The destroyed machines were not replaced, so these runs began with 320, 312, 288 and 296 workers, and the calm ones had 320. A calm
   run on 304 took 15.0 s. The run of 27.0 s began its second epoch only after 17.5 s, and we do not know why it had saved nothing by then.
2. On this fleet old had saved no version of `rings` after 110 s, but its `logistic` was still running beside it. On 80 workers, an
   iteration took [1.26 s against old's 8.20 s](fixed-keys.md), with the same digest.
3. `bursts` had one epoch. `rings` and `offices` ended one on purpose, for a better plan and to move shards. `daily` had a second epoch
   whose cause was not recorded. The batches of synthetic streams are all there from the start, so the time from a batch's arrival to its
   release was not measured. The first version was saved after 3.5 and 2.2 s, and the others followed every 0.92 and 0.71 s.
4. The two runs had different seeds. With 16 million claims a worker, the planner does not push the queue's top 50 down, and the loop sends
   58 GiB. With 31 million it does, and the loop sends 2.3 GiB. That price is wrong, and has not been mended. The work before the loop
   did not shrink either: 4.75 s against 4.57 s.
5. Nine runs in ten were over 5 million claims, and the others over 1 or 10 billion. The loop lasted 120 s on a fresh fleet, in which
   two machines lost their power. Runs that had not ended by then count with the time that they had taken. Those over 1 billion claims had a median
   of 61 s and a 99th percentile of 120 s, and the three over 10 billion at most 68 s. The runs were not timed alone. Of 238 small
   runs that ended, 229 had been queued: the scheduler's fast lane is for about a million rows or fewer. The 110 jobs that both commits
   finished have equal digests.
6. The store was Ceph's gateway on 8 other machines, with its objects in memory. While loading, the run took 2.4 GB/s, which is 88% of
   the 2.7 GB/s that `curl` got from it on 16 machines. The digest is old's for the same synthetic claims. An earlier attempt, with 320 workers and a
   store of 4 machines, saved nothing in 60 s: the store answered `SlowDown`, and two of its daemons died, we think for lack of memory.

```
bench/fleet logistic --cluster B:7420 --claims 10b --workers 320 --seed 11 --iterations 2    # likewise the other workflows
bench/analysts alone jobs.jsonl --cluster WORKERS --claims 5m,1b,10b --percent 90,9,1        # as of fc3fce1; we only listed the jobs
bench/analysts loop jobs.jsonl --cluster WORKERS --seconds 120 --limit 120
baton gen DIR --claims 1000000000 --seed 21 --slice 1/8                                      # and so on; then upload them
bench/fleet calibrate --cluster B:7420 --claims 1b --workers 64 --data s3://claims/data
```

**The answers.** `calibrate` with seed 11 has old's digest, and every run with a fault has the digest of the calm run. At this size
`logistic`, `rings`, `bursts`, `daily` and `offices` were compared with nothing. On one machine they have old's digests.

**An earlier fleet**, at f6c8eed, took 34.3 and 27.6 s cold and 18.9 s warm. [Moving shards too eagerly](slow-machines.md), and
[finding the settled rows anew in each epoch](keeping-work.md), were mended after it. Fleets also differ in speed.
