# Other jobs after the speed work

Is any job over 5% slower than in release 0.2.0? **Yes: `list` over `unnest` takes 8% longer, and 7% more processor time.
Three `arg_max` calls take 8% more processor time, but no longer.** Two more may be slower, and these runs do not settle it:

- **TPC-H 16** took 54% more processor time, and 23% more when timed again. That is 20 to 40 ms, which is within this measure's noise.
- **A tiny filter by Python** took 7% longer, inside the old range. It was not timed again.

The 34 workflows show no loss: five were 7% to 10% slower in three turns, and none of the five in nine more. The 121 TPC queries
together take the same time. A tiny iteration with three in flight takes 60% less. No answer differed. No cause was looked for.

## Method

3edf4c75 (old, release 0.2.0) and 85fcfa4b (new), each from `cargo build --release -p baton-cli`. Later commits were not timed;
some of them change the queue. The machine was virtual, with 32 AMD EPYC cores and 128 GiB. It ran nothing else, but its host
was shared. The parts ran one after another, with no warm-up but the scripts' own. Scripts and workflows are the new commit's.

- **Queries:** the whole of `baton sql --workers 4`, which starts its own cluster, with the builds in turns. The standing cluster is
  `baton up --workers 4`, one for each build. The table has 10 million rows in the shape of [the earlier entry](what-the-fixes-after-0.2.0-cost.md)'s.
  It and the queries were written anew from that description, so the times of the two entries cannot be compared exactly.
- **Tiny runs:** `bench/fixed-costs --long-turns 2`, three times for each build in turns, each with its own Python client.
- **Workflows:** `bench/against` over `examples/*.yaml` and `bench/unseen/*/*.yaml`, three turns, on
  `baton gen --claims 10000000 --seed 7 --streams`. Those with a printed ratio over 1.05 then took nine more turns.
- **TPC:** three passes of `bench/tpc` for each build, at scale 1. The two builds ran at once, each on four cores of its own, and
  swapped cores after each pass. The eight worst queries then ran alone with `--repeat 3`, in the order old, new, new, old.

## Queries

Medians and ranges, in ms. Each query printed the same rows in every turn of both builds.

| | turns | wall, old | wall, new | change | processor, old | processor, new | change |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `SELECT 42`, cold | 41 | 118 (97 to 136) | 120 (98 to 139) | +2% | 411 (373 to 480) | 411 (373 to 468) | 0% |
| `SELECT 42`, standing cluster | 101 | 24.3 (17 to 61) | 24.3 (17 to 57) | 0% | 21.4 (15 to 26) | 21.6 (15 to 26) | +1% |
| three `arg_max` | 15 | 241 (223 to 263) | 242 (226 to 255) | +1% | 2,120 (1,916 to 2,318) | 2,282 (2,047 to 2,389) | **+8%** |
| text to BIGINT | 15 | 207 (194 to 215) | 201 (186 to 226) | -3% | 1,532 (1,431 to 1,588) | 1,434 (1,360 to 1,558) | -6% |
| `list` over `unnest` | 11 | 908 (859 to 1,031) | 983 (931 to 1,050) | **+8%** | 21,219 (20,073 to 22,431) | 22,676 (21,777 to 24,003) | **+7%** |

On the standing cluster, the processor time is the client's alone. Of the three bold figures, only the processor time of `list` has
its new median outside the old range. The earlier entry found 38% more wall time for `arg_max`, and 16% for `list`.

## Tiny runs

The median of each of the three turns, in ms, and the change in the median of those. All six turns printed the same digest.

| | old | new | change |
| --- | ---: | ---: | ---: |
| a filter by command | 106.3, 118.7, 138.3 | 119.1, 118.4, 118.4 | 0% |
| a filter by HTTP | 69.3, 88.3, 95.5 | 80.5, 77.8, 92.3 | -9% |
| a filter by Python | 118.0, 116.0, 137.2 | 124.7, 125.9, 126.2 | **+7%** |
| calibrate by command | 166.4, 167.9, 191.3 | 177.8, 169.7, 174.2 | +4% |
| calibrate by HTTP | 137.6, 146.0, 166.3 | 146.6, 150.4, 139.9 | 0% |
| calibrate by Python | 199.1, 188.9, 226.1 | 203.5, 189.2, 192.7 | -3% |
| an iteration, 1 in flight | 2.31, 2.12, 2.46 | 2.15, 2.13, 2.26 | -7% |
| an iteration, 3 in flight | 2.63, 2.45, 2.75 | 1.13, 1.04, 1.04 | -60% |

The third old turn was the slowest in every row. That widens the old ranges, and can hide a loss.

## Workflows

Medians and ranges, in seconds, and the ratio of new to old. The two builds gave the same digest in every run.

| | wall, old | wall, new | ratio | processor, old | processor, new | ratio |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| budget | 0.30 (0.30 to 0.33) | 0.29 (0.29 to 0.30) | 0.95 | 2.20 (2.16 to 2.35) | 2.11 (2.07 to 2.22) | 0.96 |
| bursts | 0.69 (0.68 to 0.69) | 0.70 (0.68 to 0.71) | 1.02 | 12.68 (12.42 to 12.82) | 12.84 (12.67 to 12.90) | 1.01 |
| calibrate | 0.56 (0.55 to 0.58) | 0.55 (0.55 to 0.55) | 0.98 | 6.05 (6.04 to 6.55) | 5.94 (5.86 to 6.13) | 0.98 |
| clearinghouse | 1.07 (1.05 to 1.07) | 1.08 (1.07 to 1.08) | 1.01 | 20.03 (19.97 to 20.25) | 20.30 (19.58 to 20.72) | 1.01 |
| daily | 1.01 (0.94 to 1.02) | 1.08 (0.97 to 1.12) | **1.07** | 6.98 (6.69 to 7.08) | 7.09 (6.76 to 7.73) | 1.01 |
| logistic | 1.00 (1.00 to 1.03) | 1.00 (0.95 to 1.04) | 1.00 | 15.03 (14.77 to 15.63) | 14.85 (14.21 to 15.12) | 0.99 |
| offices | 0.91 (0.88 to 0.96) | 0.91 (0.91 to 0.96) | 1.00 | 11.32 (11.30 to 11.51) | 11.24 (11.10 to 11.57) | 0.99 |
| rings | 0.76 (0.75 to 0.80) | 0.76 (0.76 to 0.77) | 0.99 | 11.12 (10.91 to 11.16) | 11.09 (10.82 to 11.27) | 1.00 |
| rulebook | 0.87 (0.85 to 0.89) | 0.86 (0.86 to 0.91) | 0.99 | 17.75 (17.26 to 18.06) | 18.06 (17.12 to 18.77) | 1.02 |
| upcoding | 1.68 (1.67 to 1.70) | 1.65 (1.63 to 1.70) | 0.99 | 30.72 (30.62 to 30.87) | 30.32 (30.26 to 30.64) | 0.99 |
| censored | 0.71 (0.65 to 0.72) | 0.71 (0.69 to 0.72) | 1.01 | 11.33 (10.90 to 11.50) | 11.08 (11.05 to 11.15) | 0.98 |
| curves | 0.50 (0.49 to 0.54) | 0.49 (0.48 to 0.50) | 0.98 | 6.51 (6.43 to 6.54) | 6.23 (6.18 to 6.24) | 0.96 |
| deductibles | 0.58 (0.56 to 0.58) | 0.58 (0.57 to 0.59) | 1.01 | 7.99 (7.85 to 8.02) | 8.11 (7.94 to 8.34) | 1.01 |
| neurons | 0.57 (0.57 to 0.58) | 0.59 (0.59 to 0.60) | 1.04 | 7.26 (7.20 to 7.26) | 7.06 (6.82 to 7.22) | 0.97 |
| ordinal | 0.62 (0.61 to 0.64) | 0.63 (0.62 to 0.63) | 1.01 | 8.62 (8.35 to 8.89) | 8.53 (8.22 to 8.56) | 0.99 |
| reserve | 0.60 (0.57 to 0.60) | 0.64 (0.61 to 0.67) | **1.08** | 6.78 (6.78 to 6.98) | 6.94 (6.86 to 6.94) | 1.02 |
| balance | 0.75 (0.73 to 0.79) | 0.69 (0.65 to 0.71) | 0.92 | 7.84 (7.83 to 8.31) | 7.72 (7.69 to 8.06) | 0.98 |
| choice | 0.89 (0.89 to 0.94) | 0.91 (0.87 to 0.93) | 1.02 | 14.86 (14.79 to 14.95) | 15.23 (14.84 to 15.38) | 1.02 |
| clipping | 2.10 (2.02 to 2.13) | 2.05 (2.00 to 2.10) | 0.98 | 43.05 (43.01 to 44.12) | 42.73 (42.05 to 43.70) | 0.99 |
| component | 1.04 (1.01 to 1.05) | 1.10 (1.02 to 1.17) | 1.05 | 12.77 (12.53 to 13.00) | 12.79 (12.31 to 12.88) | 1.00 |
| counts | 0.55 (0.50 to 0.55) | 0.60 (0.58 to 0.62) | **1.10** | 6.05 (5.78 to 6.20) | 5.96 (5.93 to 6.09) | 0.99 |
| credibility | 0.70 (0.69 to 0.75) | 0.77 (0.69 to 0.79) | **1.10** | 7.00 (6.84 to 7.15) | 7.26 (6.78 to 7.51) | 1.04 |
| echoes | 0.74 (0.72 to 0.75) | 0.77 (0.73 to 0.79) | 1.05 | 11.42 (11.06 to 11.66) | 11.61 (11.15 to 11.82) | 1.02 |
| factors | 2.13 (2.06 to 2.15) | 2.15 (2.12 to 2.20) | 1.01 | 35.58 (35.42 to 36.34) | 36.62 (36.38 to 36.69) | 1.03 |
| fuzzy | 0.70 (0.70 to 0.71) | 0.71 (0.71 to 0.75) | 1.02 | 10.22 (10.15 to 10.39) | 10.33 (10.02 to 10.48) | 1.01 |
| huber | 0.72 (0.66 to 0.73) | 0.67 (0.65 to 0.67) | 0.94 | 9.26 (9.01 to 9.55) | 8.98 (8.79 to 9.03) | 0.97 |
| lags | 0.65 (0.63 to 0.72) | 0.69 (0.65 to 0.70) | **1.08** | 7.91 (7.80 to 8.12) | 7.97 (7.87 to 8.04) | 1.01 |
| mixture | 0.89 (0.89 to 0.97) | 0.84 (0.84 to 0.88) | 0.95 | 14.07 (13.83 to 14.32) | 13.62 (13.51 to 13.75) | 0.97 |
| raking | 0.58 (0.57 to 0.60) | 0.59 (0.54 to 0.60) | 1.02 | 5.55 (5.48 to 5.64) | 5.63 (5.43 to 5.83) | 1.01 |
| retention | 0.53 (0.52 to 0.55) | 0.55 (0.51 to 0.56) | 1.05 | 5.43 (5.40 to 5.44) | 5.51 (5.33 to 5.57) | 1.01 |
| scorecard | 0.57 (0.54 to 0.60) | 0.60 (0.56 to 0.61) | 1.05 | 6.93 (6.55 to 6.96) | 6.74 (6.66 to 7.00) | 0.97 |
| segments | 0.72 (0.70 to 0.76) | 0.74 (0.70 to 0.78) | 1.02 | 10.66 (10.55 to 10.74) | 10.58 (10.48 to 10.91) | 0.99 |
| severity | 0.73 (0.70 to 0.73) | 0.72 (0.70 to 0.72) | 0.99 | 9.55 (9.51 to 9.68) | 9.61 (9.53 to 9.65) | 1.01 |
| tariff | 0.58 (0.57 to 0.65) | 0.60 (0.58 to 0.61) | 1.03 | 7.16 (7.01 to 7.33) | 7.03 (6.92 to 7.18) | 0.98 |

The geometric means are 1.008 (wall) and 0.994 (processor) for the first 16, from `examples/` and `unseen/held/`, and 1.019 and
1.000 for the 18 of `unseen/open/`. The four at 1.05 were not timed again. The five above it, in nine more turns:

| | wall, old | wall, new | ratio | processor, old | processor, new | ratio |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| credibility | 0.64 (0.58 to 0.66) | 0.63 (0.59 to 0.68) | 0.98 | 6.52 (6.33 to 6.60) | 6.48 (5.82 to 6.71) | 0.99 |
| counts | 0.50 (0.48 to 0.56) | 0.49 (0.45 to 0.51) | 0.99 | 5.69 (5.46 to 5.83) | 5.68 (5.56 to 5.92) | 1.00 |
| reserve | 0.54 (0.50 to 0.59) | 0.52 (0.50 to 0.57) | 0.96 | 6.51 (6.23 to 6.84) | 6.34 (6.23 to 6.78) | 0.97 |
| lags | 0.60 (0.57 to 0.61) | 0.59 (0.55 to 0.63) | 0.98 | 7.37 (7.12 to 7.78) | 7.32 (7.08 to 7.54) | 0.99 |
| daily | 1.08 (0.85 to 1.23) | 0.99 (0.85 to 1.18) | 0.92 | 7.11 (6.10 to 7.89) | 7.08 (6.12 to 7.86) | 1.00 |

## TPC-H and TPC-DS

Processor time in each pass. All 121 answers were right in all six.

| | old | new |
| --- | ---: | ---: |
| all queries, s | 32.96, 31.00, 30.99 | 32.40, 31.12, 31.57 |
| DuckDB beside it, s | 33.92, 31.83, 31.72 | 33.46, 33.06, 33.14 |
| geometric mean against DuckDB | 1.10, 1.08, 1.07 | 1.06, 1.06, 1.08 |
| starting the workers, which is subtracted, ms | 272, 236, 260 | 259, 248, 274 |

By each query's median, the geometric mean of new over old is 0.993, and the sums are 31.78 s (old) and 31.65 s (new).
**These runs cannot show a loss of 5% in one query.** 43 queries were over 5% slower and 46 over 5% faster, and one build's
passes of a query can differ by over 100 ms. The eight worst, in ms, with the passes in rising order:

| | old | new | ratio | again, old | again, new | ratio of the means |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| TPC-DS 43 | 16, 51, 84 | 130, 149, 153 | 2.92 | 126, 71 | 102, 92 | 0.98 |
| TPC-DS 44 | 33, 120, 251 | 174, 185, 196 | 1.54 | 161, 165 | 146, 124 | 0.83 |
| TPC-H 16 | 69, 76, 97 | 88, 117, 118 | 1.54 | 97, 99 | 136, 105 | **1.23** |
| TPC-H 2 | 49, 79, 138 | 18, 116, 172 | 1.47 | 128, 112 | 125, 96 | 0.92 |
| TPC-DS 9 | 126, 142, 194 | 159, 206, 234 | 1.45 | 157, 136 | 86, 220 | 1.04 |
| TPC-DS 45 | 46, 80, 109 | 94, 113, 118 | 1.41 | 123, 115 | 129, 79 | 0.87 |
| TPC-DS 20 | 59, 89, 113 | 88, 115, 119 | 1.29 | 87, 96 | 107, 71 | 0.97 |
| TPC-DS 35 | 174, 199, 244 | 215, 256, 285 | 1.29 | 219, 249 | 223, 240 | 0.99 |

The ratios of the other 113, which were not timed again (`h` is TPC-H, `ds` TPC-DS):

```text
 h15 1.27  ds19 1.23  ds79 1.22   h07 1.21  ds66 1.21  ds21 1.19   h22 1.18  ds80 1.18  ds85 1.17  ds86 1.17
ds71 1.17   h03 1.16  ds32 1.16  ds33 1.15   h01 1.15  ds87 1.14  ds31 1.14   h04 1.13  ds11 1.13  ds14 1.11
ds42 1.11  ds29 1.10  ds69 1.09  ds93 1.09  ds47 1.09  ds49 1.09  ds36 1.08   h18 1.07  ds16 1.07  ds34 1.07
ds02 1.07  ds50 1.07  ds10 1.06  ds05 1.06  ds65 1.05  ds56 1.05  ds22 1.05  ds13 1.05  ds37 1.04  ds30 1.04
ds58 1.04  ds06 1.04  ds70 1.03   h10 1.03  ds61 1.03   h19 1.02  ds78 1.02  ds68 1.01  ds84 1.01  ds88 1.01
ds75 1.01  ds64 1.00   h17 1.00  ds74 1.00   h20 1.00  ds01 1.00  ds38 0.99  ds91 0.99  ds04 0.99   h21 0.99
ds77 0.98  ds48 0.98  ds28 0.98  ds46 0.96   h05 0.96  ds92 0.96  ds18 0.95  ds07 0.95   h06 0.94  ds55 0.94
 h14 0.94  ds67 0.93  ds39 0.93  ds03 0.92   h13 0.92  ds54 0.92  ds51 0.92  ds72 0.92  ds94 0.91  ds60 0.90
 h09 0.90  ds59 0.90  ds73 0.89  ds97 0.89  ds57 0.89  ds89 0.88  ds52 0.87  ds27 0.86  ds76 0.86  ds17 0.86
ds95 0.85   h08 0.84  ds83 0.84  ds53 0.84  ds08 0.84  ds24 0.83  ds12 0.83  ds99 0.83  ds25 0.82  ds62 0.82
ds98 0.80  ds26 0.79  ds40 0.78   h12 0.78  ds23 0.77  ds81 0.76  ds15 0.73  ds63 0.71   h11 0.64  ds82 0.62
ds90 0.62  ds96 0.55  ds41 0.51
```
