# b7da5495 against b5b3acb8, on one host

Both are `cargo build --release`, on an otherwise idle 32-core AMD EPYC (family 25, model 1) without AVX-512, in three turns. Unless a section says otherwise, 4 workers had 16 cores.
The claims are from `baton gen --streams`: 10 million with seed 412907, and 40 million with 412908. Each commit ran its own wording of each workflow. Ratios are of medians, new over old. **Bold figures miss their aims.**

Each binary gave one digest in all runs of a workflow and input. Of those 38, 27 were equal between the commits. The rows of the other 11 agreed within 1e-9:
`choice`, `credibility`, `echoes`, `factors`, `imputed`, `lags`, `neurons`, `ordinal`, `severity`, and `logistic` at both sizes. The answers of the three runs at 40 million under "Peak memory" were compared only between turns.
The old commit's third turn waited 7.4 s for the host's processors, and the other five 0.4 s at most.

## The main job

Seconds, as the median and the range. "Whole" is a `baton run` that starts its workers, nine times each. "Cold" is the wall time of the first run on a new `baton up`, and "warm" of the second, six times each.

| workflow | claims | b5b3acb8 | b7da5495 | ratio |
| --- | --- | --- | --- | --- |
| `calibrate` | 10 million, whole, wall | 0.56 (0.51 to 0.58) | 0.52 (0.51 to 0.57) | 0.93 |
|  | 10 million, whole, processor | 4.87 (4.42 to 5.35) | 4.52 (4.43 to 4.91) | 0.93 |
|  | 40 million, cold | 1.31 (1.27 to 1.63) | 1.16 (1.14 to 1.22) | 0.89 |
|  | 40 million, warm | 0.79 (0.75 to 1.26) | 0.66 (0.63 to 0.69) | 0.83 |
| `logistic` | 10 million, whole, wall | 1.06 (0.98 to 1.08) | 0.86 (0.84 to 0.92) | 0.81 |
|  | 10 million, whole, processor | 11.07 (10.18 to 11.53) | 8.41 (8.08 to 9.00) | 0.76 |
|  | 40 million, cold | 2.91 (2.79 to 3.29) | 2.17 (2.16 to 2.29) | 0.75 |
|  | 40 million, warm | 2.43 (2.15 to 2.61) | 1.62 (1.58 to 1.89) | 0.67 |
| `rings` | 10 million, whole, wall | 0.62 (0.57 to 0.64) | 0.60 (0.57 to 0.61) | 0.97 |
|  | 10 million, whole, processor | 5.76 (5.38 to 5.94) | 5.49 (5.27 to 5.86) | 0.95 |
|  | 40 million, cold | 1.71 (1.64 to 1.82) | 1.57 (1.50 to 1.72) | 0.92 |
|  | 40 million, warm | 1.25 (1.20 to 1.32) | 1.13 (1.03 to 1.22) | 0.91 |

The gains of `rings`, and those of `calibrate` at 10 million, are within the old commit's range or hardly beyond it.

## Small runs

Milliseconds from `bench/fixed-costs --turns 8 --long-turns 2`: 10,000 claims, ten workers of one thread, and etcd, on all cores. Each figure is a turn's median. The digests were equal.
The aims are 1.05 for a run, and 0.5 ms for an iteration.

| | b5b3acb8 | b7da5495 | ratio |
| --- | --- | --- | --- |
| a filter, by the command | 100 92 101 | 91 107 96 | 0.95 |
| by HTTP | 61 62 74 | 57 68 61 | 0.98 |
| by Python | 80 86 96 | 87 94 90 | 1.04 |
| `calibrate`, by the command | 113 121 134 | 121 137 127 | **1.06** |
| by HTTP | 94 106 105 | 100 118 115 | **1.10** |
| by Python | 129 154 145 | 137 155 139 | 0.96 |
| an iteration, 1 in flight | 1.84 1.88 2.01 | **1.31 1.51 1.41** | 0.75 |
| 3 in flight | 0.91 0.86 0.98 | 1.48 1.52 1.61 | **1.67** |

The six runs' geometric mean is 1.01, and the ranges overlap in each. **With three in flight, which is how `calibrate` is written, an iteration has become slower,** well beyond the ranges.
A build of two hours earlier shows the same, and its `explain` has the loop's stages on the coordinator worker. That worker has one thread here, so iterations in flight have nothing to overlap with. The old plan was not read beside it.

## Whole runs

One cold `baton run` on 10 million claims in each turn. The aims over `bench/unseen` are a mean of 0.45, which is **missed**, and a worst of 1.15. At [d106bc8a](whole-runs.md#at-d106bc8a) the mean was 0.673, so it has not moved.
`modes`, `polish` and `imputed` have been tuned on, so the third five's mean is no longer one of unseen workflows.

| set | processor, geometric mean | worst | wall, geometric mean | worst |
| --- | --- | --- | --- | --- |
| bench/unseen (24) | 0.662 | 1.06 scorecard | 0.735 | 1.10 retention |
| held (6) | 0.628 | 0.98 deductibles | 0.709 | 1.00 deductibles |
| open (18) | 0.673 | 1.06 scorecard | 0.744 | 1.10 retention |
| [the third five](a-third-five.md) | 0.707 | 1.02 bonus | 0.742 | 1.08 fees |

| workflow | processor s, b5b3acb8 | b7da5495 | ratio | wall s, b5b3acb8 | b7da5495 | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| censored | 12.66 11.19 11.04 | 7.87 9.19 8.87 | 0.79 | 1.11 0.97 1.02 | 0.71 0.83 0.84 | 0.81 |
| curves | 7.53 6.97 6.56 | 3.94 4.81 4.67 | 0.67 | 0.69 0.65 0.61 | 0.43 0.50 0.53 | 0.77 |
| deductibles | 5.41 5.85 5.02 | 4.40 5.31 5.32 | 0.98 | 0.59 0.55 0.54 | 0.50 0.55 0.57 | 1.00 |
| neurons | 14.69 15.09 13.48 | 4.27 5.19 4.87 | 0.33 | 1.19 1.18 1.10 | 0.49 0.54 0.53 | 0.45 |
| ordinal | 11.32 11.60 10.50 | 6.31 6.93 6.82 | 0.60 | 1.00 1.03 0.91 | 0.63 0.67 0.69 | 0.67 |
| reserve | 8.23 8.48 7.41 | 4.55 4.83 4.88 | 0.59 | 0.77 0.79 0.73 | 0.52 0.52 0.59 | 0.68 |
| balance | 7.70 7.86 7.17 | 5.51 5.72 5.42 | 0.72 | 0.79 0.75 0.69 | 0.59 0.61 0.61 | 0.81 |
| choice | 24.72 32.38 24.81 | 10.86 12.67 11.14 | 0.45 | 2.13 2.52 2.11 | 1.07 1.09 1.06 | 0.50 |
| clipping | 24.24 25.48 23.79 | 20.07 22.17 19.63 | 0.83 | 2.32 2.33 2.20 | 1.73 1.87 1.66 | 0.75 |
| component | 8.49 9.39 9.06 | 7.26 6.90 7.43 | 0.80 | 0.95 1.04 0.96 | 0.91 0.87 0.87 | 0.91 |
| counts | 5.69 6.12 5.74 | 4.06 3.73 3.97 | 0.69 | 0.59 0.62 0.57 | 0.46 0.45 0.51 | 0.78 |
| credibility | 5.40 5.73 5.52 | 4.10 4.08 3.84 | 0.74 | 0.62 0.70 0.61 | 0.58 0.52 0.57 | 0.92 |
| echoes | 9.39 8.79 9.70 | 7.91 7.90 7.13 | 0.84 | 0.91 0.88 0.93 | 0.80 0.76 0.75 | 0.84 |
| factors | 18.32 19.00 19.57 | 15.67 14.78 15.67 | 0.82 | 1.83 1.85 1.89 | 1.62 1.56 1.64 | 0.88 |
| fuzzy | 14.74 15.85 14.93 | 7.73 7.00 7.74 | 0.52 | 1.32 1.41 1.33 | 0.76 0.71 0.75 | 0.56 |
| huber | 7.78 8.24 8.57 | 5.85 5.77 5.96 | 0.71 | 0.74 0.78 0.81 | 0.62 0.61 0.66 | 0.79 |
| lags | 7.67 7.98 8.03 | 5.53 5.17 5.18 | 0.65 | 0.73 0.76 0.78 | 0.60 0.58 0.58 | 0.76 |
| mixture | 23.07 23.27 23.74 | 10.64 10.36 10.68 | 0.46 | 1.92 1.95 1.99 | 0.95 0.94 0.99 | 0.49 |
| raking | 5.30 5.59 5.75 | 3.58 3.42 3.46 | 0.62 | 0.58 0.59 0.61 | 0.53 0.47 0.46 | 0.80 |
| retention | 3.07 2.98 3.07 | 3.47 3.15 3.18 | 1.04 | 0.38 0.39 0.41 | 0.47 0.42 0.43 | 1.10 |
| scorecard | 4.05 4.03 4.32 | 4.63 4.23 4.28 | 1.06 | 0.49 0.48 0.54 | 0.52 0.49 0.50 | 1.02 |
| segments | 19.99 23.31 21.19 | 7.33 7.60 7.26 | 0.35 | 1.84 1.85 1.87 | 0.75 0.74 0.74 | 0.40 |
| severity | 9.11 10.07 10.32 | 7.31 6.77 6.69 | 0.67 | 0.81 0.98 0.93 | 0.70 0.67 0.70 | 0.75 |
| tariff | 6.65 7.68 7.52 | 4.78 4.54 4.70 | 0.63 | 0.65 0.73 0.71 | 0.54 0.49 0.53 | 0.75 |
| bonus | 5.24 5.55 6.07 | 5.40 5.67 6.15 | 1.02 | 0.52 0.57 0.59 | 0.55 0.58 0.62 | 1.02 |
| fees | 3.35 3.84 3.88 | 3.75 3.83 4.05 | 1.00 | 0.45 0.53 0.51 | 0.53 0.55 0.56 | 1.08 |
| imputed | 19.08 20.10 20.29 | 9.55 10.83 10.85 | 0.54 | 1.72 1.75 1.75 | 0.98 1.12 1.10 | 0.63 |
| modes | 18.26 21.88 19.95 | 7.68 7.83 7.98 | 0.39 | 1.48 1.75 1.59 | 0.68 0.70 0.73 | 0.44 |
| polish | 25.59 29.03 26.88 | 22.10 21.04 22.17 | 0.82 | 2.50 2.83 2.66 | 1.97 1.89 2.04 | 0.74 |
| calibrate | 4.42 4.87 5.20 | 4.47 4.43 4.91 | 0.92 | 0.51 0.57 0.58 | 0.52 0.52 0.57 | 0.91 |
| logistic | 10.61 11.53 11.31 | 8.78 8.17 9.00 | 0.78 | 0.98 1.06 1.08 | 0.86 0.86 0.92 | 0.81 |
| rings | 5.38 5.89 5.76 | 5.48 5.46 5.50 | 0.95 | 0.57 0.64 0.62 | 0.58 0.59 0.60 | 0.95 |
| upcoding | 17.20 17.56 16.75 | 17.49 15.84 18.12 | 1.02 | 1.35 1.42 1.37 | 1.49 1.36 1.53 | 1.09 |
| kmeans | 10.63 9.39 10.57 | 3.29 3.11 3.47 | 0.31 | 0.90 0.84 0.88 | 0.37 0.38 0.37 | 0.42 |
| velocity | 9.47 7.63 8.26 | 9.43 8.19 9.28 | 1.12 | 0.83 0.73 0.77 | 0.82 0.75 0.80 | 1.04 |

## Against Numba

Whole commands, in turns, on 10 million claims unless the row says otherwise. [Numba's kernels](../bench/peers/loops/README.md) were compiled beforehand. Its rows were compared in the first turn, and equalled Baton's within 1e-6.
The aims are 0.8 by wall time, and 1 by processor time. `factors` and `clipping` **miss both**, and `calibrate` **the second**.

| workflow | wall s, Baton | Numba | ratio | processor s, Baton | Numba | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| calibrate | 0.56 0.52 0.51 | 1.58 1.38 1.47 | 0.35 | 4.82 4.45 4.49 | 3.77 3.34 3.68 | 1.22 |
| kmeans | 0.39 0.37 0.37 | 1.18 0.89 0.99 | 0.37 | 3.22 3.19 3.09 | 4.31 3.09 3.35 | 0.95 |
| factors | 1.56 1.58 1.65 | 1.49 1.36 1.38 | 1.14 | 14.57 14.76 15.35 | 7.65 7.33 7.65 | 1.93 |
| clipping | 1.71 1.68 1.77 | 1.64 1.42 1.50 | 1.14 | 20.38 19.50 21.13 | 9.78 8.94 9.39 | 2.17 |
| mixture | 0.93 0.96 0.97 | 4.33 4.46 4.57 | 0.22 | 10.22 10.23 10.49 | 14.76 15.42 16.64 | 0.66 |
| calibrate, 40 million | 1.36 1.29 1.23 | 2.44 2.44 2.48 | 0.53 | 14.73 13.99 13.67 | 10.48 11.57 11.59 | 1.21 |

Numba's `mixture` took [6.3 processor seconds](vector-programs.md) on another machine, and 15 here. It leaves `exp` to NumPy, on Python's threads, so that row may flatter Baton.

## Peak memory

The sum of the workers' `VmHWM` after one cold run on a new `baton up`, in bytes a claim. On 100,000 claims that sum was about 420 MB for the old commit and 530 MB for a recent build, which is 42 and 53 of the bytes at 10 million.
The aim for the first three is 60, and is **missed**.

| workflow | 10 million, b5b3acb8 | b7da5495 | 40 million, b5b3acb8 | b7da5495 |
| --- | --- | --- | --- | --- |
| `kmeans` | 188 190 183 | 125 131 127 | 180, once, on another host | 193 176 207 |
| `mixture` | 139 137 139 | 145 148 153 | | 207 218 192 |
| `upcoding` | 462 460 462 | 445 448 442 | | 396 395 395 |
| `calibrate` | | | 67 to 68 | 70 to 71 |
| `logistic` | | | 78 to 80 | 80 to 81 |
| `rings` | | | 51 to 53 | 52 to 54 |

**`kmeans` and `mixture` take more for each claim as the input grows.** In one `explain` of `kmeans` at 40 million, by the earlier build on six cores, the prepared table had 11 bytes a claim.
The stage was ready to skip rows and skipped none, and setting up lanes was 53% of its loop. That preparation is the first suspect for the memory. It was not tried without.

## The 235 mixed runs

The worst class's 99th percentile of slowdown, [as before](one-queue.md#on-real-processes), with seed 1 on all 32 cores. The aim is 2, and both commits **miss** it.
The first sitting was in another such machine. It shows that [the worse figures on four busy cores](the-slowest-small-runs.md#played-again-on-one-host) do not appear on idle ones.

| | the worst | small | medium | long | all have ended after, s |
| --- | --- | --- | --- | --- | --- |
| b5b3acb8, first sitting | 2.75 2.09 2.34 | 2.7 2.0 2.1 | 2.1 1.9 2.2 | 2.3 2.1 2.3 | 64 65 67 |
| 09a439a1 | 2.46 2.40 2.21 | 2.1 2.4 2.2 | 2.0 2.0 2.0 | 2.5 2.3 2.2 | 48 47 47 |
| b5b3acb8, second sitting | 2.44 2.39 2.25 | 2.2 2.2 2.2 | 2.1 2.1 2.0 | 2.4 2.4 2.3 | 61 65 65 |
| b7da5495 | 2.43 2.59 2.43 | 2.3 2.6 2.4 | 2.0 2.0 2.0 | 2.4 2.1 2.3 | 46 48 48 |

Arrivals are spaced by each build's own processor time, so the new one gets them 1.35 times as fast. In each turn 19 digests were compared with calm runs'.
For lack of time the scheduler was killed only in b7da5495's first turn. That gave 2.4, and all 235 digests were equal.

## Wandering slowness, and an upgrade

`bench/churn.py --scenarios wandering upgrade`, with seeds 1 to 3: 400 million claims, and a core for each of 16 machines. All digests were the calm run's. The faults' times follow each build's own calm run.

| | aim | b5b3acb8, seconds | against calm | b7da5495, seconds | against calm |
| --- | --- | --- | --- | --- | --- |
| `calibrate`, calm | | 7.4 7.8 8.9 | | 6.3 7.2 7.0 | |
| wandering | 1.2 | 10.2 10.6 10.8 | 1.37 1.37 1.22 | 9.0 10.1 9.8 | **1.43 1.41 1.40** |
| upgrade | 1.5 | 27.3 28.0 30.9 | over 3 | 23.9 23.2 24.7 | **over 3** |
| `logistic`, calm | | 13.6 13.7 13.8 | | 10.9 11.6 12.1 | |
| wandering | 1.2 | 17.9 17.5 17.5 | 1.32 1.28 1.27 | 14.7 14.1 13.5 | **1.34 1.21** 1.12 |
| upgrade | 1.5 | 16.0 16.7 16.4 | 1.18 1.22 1.19 | 16.9 14.7 14.8 | **1.55** 1.26 1.22 |

When the upgrade ended, after three times the calm run, `calibrate` had saved 9, 52 and 43 of 80 versions, against the old commit's 6, 17 and 39. Its calm run is below the 10 s that the aim assumes, so a machine had only 1.0 to 1.1 s of notice.
The longest time between two saves, for an aim of 0.5 s, was **2.2 to 4.8 s** for it (before: 3.7 to 5.4), and **0.6 to 0.8 s** for `logistic` (1.1 to 1.3). `rings` and `shuffle` were not played.
