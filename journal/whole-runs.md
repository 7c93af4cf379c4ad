# Whole runs at 880d64da, against b5b3acb8

10 million claims (seed 580110), one cold `baton run --workers 4` each, under `taskset -c 0-15` on an otherwise idle 32-core AMD EPYC without AVX-512.
Three passes in turns, no warm-up. Processor time is that of all processes (`bench/processor_time.py`). Ratios are of medians, new over old.
Each commit ran its own copy of each workflow.

| Workflow | Set | Processor s, b5b3acb8 | Processor s, 880d64da | Ratio | Wall s, b5b3acb8 | Wall s, 880d64da | Ratio | Digest |
|---|---|---|---|---|---|---|---|---|
| censored | held | 11.43 11.14 10.20 | 9.72 8.86 9.96 | 0.87 | 0.99 0.98 0.98 | 0.86 0.82 0.90 | 0.88 | 33f420 |
| curves | held | 6.86 7.14 6.12 | 6.64 6.14 6.83 | 0.97 | 0.64 0.66 0.58 | 0.63 0.59 0.61 | 0.95 | f6be9d |
| deductibles | held | 5.68 5.39 4.82 | 5.06 4.83 4.90 | 0.91 | 0.58 0.54 0.50 | 0.56 0.52 0.53 | 0.98 | 5730cd |
| neurons | held | 13.39 14.13 11.17 | 6.34 5.85 5.32 | 0.44 | 1.08 1.18 0.93 | 0.60 0.59 0.54 | 0.55 | 79a624→10d3f6 |
| ordinal | held | 11.63 10.77 8.88 | 8.65 8.22 7.80 | 0.76 | 0.98 0.98 0.80 | 0.83 0.83 0.74 | 0.85 | 00f112 |
| reserve | held | 7.79 7.70 6.61 | 6.44 6.14 5.61 | 0.80 | 0.71 0.75 0.68 | 0.65 0.62 0.65 | 0.92 | 6b2a14 |
| balance | open | 7.41 7.50 6.90 | 7.18 7.09 6.25 | 0.96 | 0.73 0.78 0.71 | 0.73 0.72 0.70 | 0.99 | 5814af |
| choice | open | 24.64 23.35 20.11 | 17.13 15.56 16.42 | 0.70 | 2.11 2.06 1.92 | 1.43 1.39 1.40 | 0.68 | 781c2d |
| clipping | open | 22.28 21.37 19.19 | 20.61 19.28 21.65 | 0.96 | 2.11 2.06 1.82 | 1.72 1.65 1.82 | 0.83 | efac9b |
| component | open | 11.80 8.02 6.86 | 7.71 7.18 7.96 | 0.96 | 1.42 0.90 0.78 | 0.87 0.85 0.84 | 0.94 | ac1d8b |
| counts | open | 6.21 5.30 5.19 | 4.96 4.57 4.64 | 0.88 | 0.59 0.58 0.54 | 0.55 0.49 0.49 | 0.84 | db8108 |
| credibility | open | 5.59 5.24 5.11 | 4.97 4.94 4.54 | 0.94 | 0.60 0.61 0.63 | 0.59 0.61 0.57 | 0.97 | d6b514 |
| echoes | open | 9.82 8.32 8.31 | 8.57 8.52 8.43 | 1.02 | 0.87 0.83 0.82 | 0.82 0.80 0.82 | 0.99 | c6c256 |
| factors | open | 20.02 18.00 15.90 | 16.49 15.09 15.61 | 0.87 | 1.91 1.78 1.68 | 1.68 1.60 1.63 | 0.92 | b297c7 |
| fuzzy | open | 16.91 15.19 15.57 | 8.60 8.47 8.21 | 0.54 | 1.36 1.30 1.32 | 0.81 0.77 0.79 | 0.60 | 52cdaf |
| huber | open | 8.32 6.96 8.28 | 6.09 6.12 6.01 | 0.74 | 0.78 0.73 0.79 | 0.66 0.63 0.65 | 0.83 | a7c620 |
| lags | open | 8.01 7.00 7.76 | 6.66 6.69 6.87 | 0.86 | 0.74 0.66 0.75 | 0.71 0.66 0.66 | 0.89 | 3ea0a4 |
| mixture | open | 23.02 21.60 20.12 | 13.74 12.66 11.40 | 0.59 | 1.91 1.89 1.86 | 1.42 1.13 1.13 | 0.60 | 152222 |
| raking | open | 5.46 5.20 4.88 | 6.10 4.60 4.41 | 0.88 | 0.60 0.56 0.53 | 0.86 0.54 0.55 | 0.98 | aacb26 |
| retention | open | 3.00 2.93 2.91 | 3.85 3.11 3.26 | 1.11 | 0.41 0.41 0.40 | 0.61 0.41 0.45 | 1.10 | 76b922 |
| scorecard | open | 4.11 3.95 4.04 | 5.16 3.85 4.00 | 0.99 | 0.48 0.51 0.48 | 0.69 0.46 0.49 | 1.02 | 0c39fe |
| segments | open | 22.62 21.00 18.48 | 10.75 9.59 8.73 | 0.46 | 1.87 1.83 1.79 | 1.07 0.89 0.90 | 0.49 | 0776b3 |
| severity | open | 10.31 9.58 10.38 | 9.96 10.25 8.04 | 0.97 | 0.95 0.87 0.91 | 0.94 0.90 0.75 | 0.99 | 47ce2c |
| tariff | open | 7.32 7.25 7.44 | 6.71 6.14 5.46 | 0.84 | 0.69 0.69 0.70 | 0.69 0.60 0.57 | 0.87 | 5fb56b |
| calibrate | other | 4.52 4.53 4.54 | 5.94 4.84 4.58 | 1.07 | 0.53 0.53 0.52 | 0.70 0.56 0.54 | 1.06 | 2d72a0 |
| logistic | other | 10.47 10.03 10.26 | 9.93 8.86 7.92 | 0.86 | 1.01 0.97 0.97 | 1.05 0.91 0.82 | 0.94 | ff11d8→966801 |
| rings | other | 5.40 5.30 5.46 | 6.47 5.88 5.26 | 1.09 | 0.58 0.57 0.58 | 0.71 0.64 0.58 | 1.10 | 69871b |
| upcoding | other | 16.16 15.64 17.18 | 18.38 15.93 15.41 | 0.99 | 1.32 1.24 1.35 | 1.58 1.40 1.36 | 1.06 | dd7eff |
| kmeans | other | 9.68 9.07 9.95 | 3.47 3.14 3.21 | 0.33 | 0.88 0.76 0.86 | 0.40 0.39 0.39 | 0.45 | b387c0 |
| bayes | other | 11.96 11.43 10.58 | 8.97 8.33 8.51 | 0.74 | 1.06 1.03 0.95 | 0.85 0.79 0.80 | 0.78 | 50b22c |
| ledger | other | 12.60 10.65 9.34 | 4.69 4.54 4.46 | 0.43 | 1.16 1.11 1.00 | 0.51 0.50 0.49 | 0.45 | 0921e6 |
| velocity | other | 7.34 7.06 8.63 | 7.65 6.64 8.17 | 1.04 | 0.71 0.67 0.78 | 0.75 0.68 0.77 | 1.06 | bfd786 |

| Set | Processor, geometric mean | Worst | Wall, geometric mean | Worst |
|---|---|---|---|---|
| bench/unseen (24) | 0.812 | 1.11 retention | 0.843 | 1.10 retention |
| held (6) | 0.767 | 0.97 curves | 0.839 | 0.98 deductibles |
| open (18) | 0.828 | 1.11 retention | 0.845 | 1.10 retention |
| other (8) | 0.758 | 1.09 rings | 0.815 | 1.10 rings |

The aims over bench/unseen: geometric mean 0.45 (missed), worst 1.15 (met).

Digests (first 6 characters) were the same in all passes of a commit. Two differ between the commits: `neurons` has `tanh` and constants with a point; `logistic` has such constants and no `tanh`. The causes were not isolated.

Noise: the candidate's first pass waited 4.16 s for the host's CPUs, the other five 0.04 to 0.10 s. The old commit's whole passes took 364, 340 and 322 processor seconds, the new one's 287, 264 and 262.

`baton sql` on a standing cluster (4 workers of 4 threads), 880d64da only; median of 20 whole commands in each pass:

| Query | ms |
|---|---|
| `SELECT count(*) FROM 'providers/' WHERE provider_id > N` | 27.4 23.8 25.8 |
| `SELECT * FROM 'claims/' LIMIT 5` | 25.5 22.5 26.6 |

## At d106bc8a

The method and the kind of machine are the same, with seed 731942. "Five more" are [these](five-more-workflows.md), two of which were tuned on since.

| Workflow | Set | Processor s, b5b3acb8 | Processor s, d106bc8a | Ratio | Wall s, b5b3acb8 | Wall s, d106bc8a | Ratio | Digest |
|---|---|---|---|---|---|---|---|---|
| censored | held | 11.47 10.77 11.81 | 8.93 9.05 8.94 | 0.78 | 1.03 0.94 1.03 | 0.80 0.85 0.82 | 0.80 | 2e188792 |
| curves | held | 6.97 6.88 7.31 | 4.82 4.76 4.74 | 0.68 | 0.67 0.66 0.73 | 0.52 0.51 0.53 | 0.78 | e57966a2 |
| deductibles | held | 5.50 5.12 5.49 | 4.96 4.88 4.89 | 0.89 | 0.58 0.54 0.58 | 0.54 0.54 0.54 | 0.93 | 773db145 |
| neurons | held | 13.42 12.73 14.27 | 4.87 5.12 5.37 | 0.38 | 1.16 1.06 1.15 | 0.52 0.53 0.57 | 0.46 | f1a221f7 |
| ordinal | held | 11.47 10.70 11.11 | 6.52 6.70 7.17 | 0.60 | 1.08 0.95 0.97 | 0.71 0.69 0.70 | 0.72 | 7d123d60→3df5903d |
| reserve | held | 7.90 7.56 7.41 | 5.23 5.29 4.88 | 0.69 | 0.77 0.72 0.71 | 0.62 0.61 0.57 | 0.85 | 42591676 |
| balance | open | 7.38 7.15 7.31 | 5.56 5.40 5.57 | 0.76 | 0.77 0.76 0.75 | 0.65 0.62 0.60 | 0.82 | a8dc328f→ff93d547 |
| choice | open | 27.43 24.61 26.50 | 11.51 11.61 12.12 | 0.44 | 2.22 2.13 2.21 | 1.09 1.07 1.10 | 0.49 | a9294c50→e485ddb9 |
| clipping | open | 25.38 22.16 21.45 | 22.54 21.57 20.44 | 0.97 | 2.41 2.09 2.02 | 1.94 1.84 1.73 | 0.88 | f80f3cc5 |
| component | open | 10.99 8.53 8.24 | 7.55 7.93 8.11 | 0.93 | 1.44 0.93 0.90 | 0.99 0.93 0.92 | 1.01 | b5d7c4c7 |
| counts | open | 6.08 5.65 5.92 | 4.10 4.14 3.81 | 0.69 | 0.59 0.56 0.61 | 0.49 0.47 0.43 | 0.79 | ccf5069f→8b8fd249 |
| credibility | open | 5.69 5.21 5.37 | 3.96 4.02 3.92 | 0.74 | 0.65 0.65 0.61 | 0.55 0.54 0.52 | 0.83 | 4c2cf481→357a080e |
| echoes | open | 9.43 8.95 8.98 | 7.71 8.43 7.62 | 0.86 | 0.87 0.87 0.86 | 0.77 0.81 0.76 | 0.89 | ef687f25→74ee4749 |
| factors | open | 19.50 18.62 17.47 | 16.91 19.92 15.75 | 0.91 | 1.95 1.84 1.75 | 1.83 1.84 1.67 | 1.00 | 574e4331→9d407193 |
| fuzzy | open | 15.87 15.14 14.46 | 7.60 8.27 7.56 | 0.50 | 1.48 1.34 1.33 | 0.75 0.81 0.74 | 0.56 | 0bae9827 |
| huber | open | 8.33 8.01 7.72 | 5.72 5.94 5.35 | 0.71 | 0.79 0.79 0.77 | 0.61 0.63 0.58 | 0.78 | 675c084c |
| lags | open | 8.19 8.20 7.41 | 5.46 6.02 5.19 | 0.67 | 0.78 0.78 0.74 | 0.60 0.60 0.58 | 0.77 | de8a415b→80939a5e |
| mixture | open | 23.00 24.11 21.53 | 10.36 11.43 9.84 | 0.45 | 1.96 1.99 1.94 | 0.96 1.00 0.95 | 0.49 | a7f9a8e1→72312141 |
| raking | open | 5.60 5.73 5.30 | 3.60 3.53 3.47 | 0.63 | 0.63 0.60 0.60 | 0.47 0.43 0.45 | 0.74 | 39b1e6e1 |
| retention | open | 3.13 3.24 2.79 | 3.11 3.26 2.99 | 0.99 | 0.42 0.42 0.38 | 0.42 0.40 0.40 | 0.97 | db87becc |
| scorecard | open | 4.23 4.23 3.90 | 4.35 4.27 3.90 | 1.01 | 0.48 0.52 0.46 | 0.50 0.49 0.49 | 1.01 | e656d7cc |
| segments | open | 22.04 22.66 21.65 | 7.36 7.64 6.68 | 0.33 | 1.88 1.88 1.84 | 0.72 0.77 0.71 | 0.39 | 523527bc |
| severity | open | 10.38 10.61 9.58 | 6.68 6.45 6.47 | 0.62 | 0.99 0.95 0.85 | 0.69 0.66 0.66 | 0.70 | d3997733→4c8dcb74 |
| tariff | open | 7.80 7.65 7.00 | 4.49 4.60 4.30 | 0.59 | 0.72 0.73 0.67 | 0.50 0.52 0.51 | 0.70 | f8dfc219 |
| calibrate | other | 4.96 5.16 4.59 | 4.57 4.91 4.60 | 0.93 | 0.58 0.56 0.53 | 0.54 0.61 0.52 | 0.97 | fe56a393 |
| logistic | other | 11.17 10.29 10.24 | 7.86 7.76 8.26 | 0.76 | 1.08 0.98 0.97 | 0.83 0.92 0.85 | 0.87 | b59e0142→15e0c13a |
| rings | other | 5.76 5.18 5.61 | 5.25 5.36 5.35 | 0.95 | 0.66 0.56 0.61 | 0.57 0.62 0.58 | 0.95 | ccc5b15d |
| upcoding | other | 16.58 14.53 16.19 | 16.03 16.27 17.06 | 1.00 | 1.32 1.21 1.28 | 1.40 1.41 1.47 | 1.10 | 02b06085 |
| kmeans | other | 9.10 8.39 8.68 | 2.98 3.22 3.26 | 0.37 | 0.83 0.79 0.82 | 0.36 0.40 0.38 | 0.46 | 7f6f3baf |
| bayes | other | 11.81 10.12 11.10 | 6.66 6.29 6.73 | 0.60 | 1.04 0.93 0.98 | 0.71 0.65 0.69 | 0.70 | 8114e97b→6e3f0aa1 |
| ledger | other | 11.67 10.88 10.10 | 4.62 4.76 5.05 | 0.44 | 1.14 1.11 1.07 | 0.49 0.52 0.54 | 0.47 | 497be885 |
| velocity | other | 7.70 7.14 8.56 | 7.42 7.91 8.97 | 1.03 | 0.75 0.69 0.81 | 0.69 0.74 0.82 | 0.99 | 48ea7b2d |
| cover | five more | 6.58 6.05 6.13 | 5.49 5.96 5.96 | 0.97 | 0.75 0.69 0.69 | 0.67 0.71 0.73 | 1.03 | 75c46523 |
| draws | five more | 5.62 5.42 5.53 | 5.17 5.59 5.53 | 1.00 | 0.64 0.60 0.64 | 0.59 0.62 0.63 | 0.98 | 496d68d0 |
| hazards | five more | 9.03 8.83 9.95 | 8.16 9.25 8.60 | 0.95 | 0.84 0.81 0.89 | 0.79 0.84 0.82 | 0.97 | 6bf41136→cf41264c |
| placements | five more | 30.06 30.22 31.17 | 11.04 12.19 12.59 | 0.40 | 2.40 2.40 2.42 | 1.07 1.10 1.19 | 0.46 | 6fccde8f |
| switches | five more | 10.25 9.78 9.98 | 7.62 7.87 7.87 | 0.79 | 0.92 0.88 0.86 | 0.72 0.74 0.72 | 0.83 | b7d3f8e7 |

| Set | Processor, geometric mean | Worst | Wall, geometric mean | Worst |
|---|---|---|---|---|
| bench/unseen (24) | 0.673 | 1.01 scorecard | 0.741 | 1.01 scorecard |
| held (6) | 0.650 | 0.89 deductibles | 0.740 | 0.93 deductibles |
| open (18) | 0.681 | 1.01 scorecard | 0.742 | 1.01 scorecard |
| other (8) | 0.714 | 1.03 velocity | 0.778 | 1.10 upcoding |
| five more (5) | 0.783 | 1.00 draws | 0.820 | 1.03 cover |
| all (37) | 0.696 | 1.03 velocity | 0.759 | 1.10 upcoding |

Thirteen digests differ between the commits, all of workflows with `exp` or `ln`, whose last bits have changed. On 300,000 claims their sinks had the same rows, with floats within 5e-16, relative above 1.
An iteration on 10,000 claims was not timed.

## TPC, against e6de902e

Scale 1, one run of each query in a pass; processor time, Baton over DuckDB 2.0.1. To save time, **four parts ran at once**, each on its own 4 cores. All 121 answers were right in every pass.

| | e6de902e | d106bc8a |
|---|---|---|
| TPC-H (22), geometric mean | 0.933 0.886 0.932 | 0.890 0.866 0.886 |
| TPC-DS (99), geometric mean | 1.384 1.369 1.308 | 1.136 1.150 1.091 |
| All (121), geometric mean | 1.288 1.265 1.230 | 1.087 1.092 1.050 |
| Slower than DuckDB, of 121 | 90 84 86 | 74 69 68 |
| Sum of seconds, Baton/DuckDB | 34.0/30.6 36.0/31.8 35.8/32.7 | 31.4/32.7 31.3/32.2 29.2/31.1 |
| Worst of TPC-H | 1.20 (4), 1.40 (6), 1.30 (6) | 1.20 (2), 1.46 (14), 1.38 (6) |
| Worst of TPC-DS | 5.12 (37); 4.76 (21); 5.27 (21) | 4.08 (37); 5.22 (21); 3.68 (21) |
| Start of the workers, s, which is subtracted | 0.19 0.23 0.25 | 0.23 0.23 0.25 |

The worst figures are single runs less that start, so they are noisy. On d106bc8a, TPC-DS 21 and 15 were among the worst three in every pass, and 37 in two.

## Against C, beside e6de902e

Processor nanoseconds for a claim and an iteration, on 10 million claims and 4 cores. C: `gcc -O3 -march=native -ffp-contract=off`, 4 threads, all six passes.
Baton: 2 workers; a run of as many iterations as the floor has, without `until`, less a run of one. Times are of medians.

| | C | e6de902e | Times | d106bc8a | Times |
|---|---|---|---|---|---|
| logistic | 2.90 3.00 3.02 2.81 2.71 2.78 | 6.75 6.99 6.79 | 2.38 | 5.92 5.79 5.70 | 2.03 |
| bayes | 5.90 6.03 6.18 5.85 5.96 5.75 | 14.16 16.09 14.47 | 2.44 | 12.67 11.06 11.14 | 1.88 |
| kmeans | 10.13 10.52 7.18 8.38 8.07 7.50 | 14.38 13.13 12.14 | 1.60 | 15.10 9.71 12.13 | 1.47 |
| mean_score | 2.14 2.26 2.13 2.30 1.99 1.60 | 6.89 6.43 6.36 | 3.01 | 7.08 7.34 6.77 | 3.32 |
| rings | 1.67 2.20 2.14 2.44 1.67 2.08 | 5.85 4.83 5.63 | 2.66 | 5.83 6.38 5.65 | 2.76 |

`mean_score` may be slower: its whole runs took 8.17, 7.51 and 7.57 s before, and 8.29, 8.59 and 7.93 s now. The ranges overlap. `kmeans` is a difference of about 1 s, and noisy.
