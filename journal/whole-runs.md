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
