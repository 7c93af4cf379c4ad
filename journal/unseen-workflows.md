# Eight workflows written from the documents, and four of them held out

An engine that is tuned on its own benchmarks may be fast only on those. This entry describes an experiment to find out:
new workflows were written, half were used to find and fix slow paths, and half were kept aside to measure the result.

Every workflow in the repository had been tuned on, so none could say how the next one would run. Eight more were written
from README.md and docs/workflows.md, before their writer had read the engine (34491ec, in `bench/workflows`). A lot,
drawn before any was timed, divided them.

| | |
| --- | --- |
| to tune on | `stumps` (boosting), `sprees` (a stream, with growing carried tables), `playbook` (a growing rule set), `triage` (active learning) |
| held out | `benford`, `referrals` (PageRank), `bayes` (EM), `watchlist` (a limit for each provider) |

The held-out four were never profiled, and no change below was made for them. They are still not wholly unseen. Their
writer made these changes, and wrote the probes below afterwards. They were also run once during the work on planning
again, where `watchlist` was one of three workflows that led to counting skew.

All eight were accepted as first written, and agreed with DuckDB on 1 million claims with 2, 4 and 7 workers. One worker is
refused, as promise 5 says. What a newcomer met: no document listed the claims' columns, and some hints misled. `sign` was
taken for `sin`, `len` for `ln`, and `median` was to be built from sums. Both are mended (3770004).

## What was slow

Beside the four there were probes: 20 small workflows of one idiom each, and 74 expressions over claims joined to a state
table. They are not kept. Figures are processor seconds, user and system, of `baton run FILE --workers 4` on 10 million
claims and 16 cores, of a host with 32 and a load of 50 to 180. "Off" is the same binary with that one change disabled, in
turns. Other pairs are single runs of two builds, between which other changes landed too. Nanoseconds are from
`--explain`, in one run on 1 million claims.

| what | now | measured |
| --- | --- | --- |
| A rule that had not changed was tested again in each version. | After three versions it keeps its bitmap for each prepared batch: at most 64 rules, and a 32nd of the worker's memory (8ac26ef). | `playbook` 13.1 to 13.9 off, 9.0 to 11.1 on. `rulebook` 9.6 to 11.2, and 8.7 to 9.8. `calibrate` 12.5 to 14.0, and 11.8 to 13.6, which is within the noise. |
| A function of a small table's columns, or of a day, was computed for each claim. | Once for each combination of values, and looked up (8ac26ef). | `DATE '2026-01-01' + (day + t.k)` 196 ns a row, then 34. `strpos(t.s, channel)` 125, then 13. `triage`: within the noise, though its samples in division fell from 1.2 s to 0.4, with a better `%`. |
| A filter that keeps most rows fetched each by its position. | A register at a time, with AVX-512 (8ac26ef). | `triage` 25.7 to 27.8 off, 23.2 to 24.2 on. |
| `claim_id NOT IN` a small carried table missed a hash table 500 million times. | A bitmap of hashes comes first, once enough have missed (752e818). | Samples in the look-up: 5.5 s, then about 1.1 with the hashing. |
| `claims CROSS JOIN cutoffs GROUP BY cutoff` listed and gathered every pair. | Each cutoff is a constant, if the pairs are only added up for it (73569b9). | 7.5, then 1.4. |
| A search of `notes` behind a filter on the state stayed in the loop, so the notes were kept. Beside it, `substr(diagnosis_code, 1, 2)` went row by row, as the dictionary was larger than the filtered batch. | The search is prepared (73569b9). A thread computes a whole dictionary once as many rows have asked (2d3c6de). | 21.2; 8.9 after the first; 5.4 after both. |
| `unnest(rules_hit(rules))` wrote lists, to take them apart. | It reads the bitmaps (73569b9). | 2.0, then 1.1. |
| `CASE WHEN n > 0 THEN x / n END` gathered the rows with `n > 0`. | All rows are divided, and a zero is a doubt that the guard clears (8ac26ef). | 4.5 and 5.0, then 2.0 and 2.2. |

`sprees` spent 60% of its time indexing its carried tables anew in each version. The index is now extended (3ef6e4f).

## "Setting up lanes"

`--explain` gave this 32 to 40% of the loop's busy time for `calibrate` on 1 million claims, with 4 threads a worker. No
profile showed it, as it was waiting. The first guess was that three lanes waited while one compiled the rules. They are now
compiled ahead (2d3c6de), and the share stayed at 37%. Timers then put 40 to 50% of it in the check, between batches, whether
to give way. That took the pool's lock, which another thread held while it woke a sleeper, and so often while it had lost its
processor. Now the lock is released first, and the check does not wait for it (68a6364): 13 to 17% in two runs, at a lower load.

## Reading a stream ahead

With `in_flight: 1`, `daily` spent 12 ms of an iteration's 29 decoding its batch, on 6 threads of 16. Now the coordinator tells
the workers what the next version will probably read, and idle threads decode it (73569b9). It is only a hint: the coordinator
lists the batch again when the version opens, and an error waits for that version. It is not done for S3, where a request
holds a thread, nor in a grid, nor with one thread or little memory.

Elapsed seconds, three turns in each sitting. Only in the first was the host nearly quiet. `baton run` times it again, on
`examples/daily.yaml` with its `in_flight` changed.

| | off | on |
| --- | --- | --- |
| `daily` with `in_flight: 1` | **0.47 to 0.53**; 0.66 to 1.07; 0.91 to 2.80; 2.84 to 3.64 | **0.30 to 0.41**; 0.44 to 0.90; 1.24 to 1.52; 1.88 to 2.48 |
| `daily`, with 3: no clear gain | 0.31 to 0.68; 0.69 to 0.76; 1.49 to 1.65; 2.07 to 2.44 | 0.29 to 0.48; 0.50 to 1.22; 1.07 to 2.52; 1.44 to 2.57 |
| `offices`, whose 8 rule it out: the noise of the last two sittings | 0.70 to 2.17; 1.83 to 3.56 | 0.63 to 1.19; 3.38 to 3.67 |

## What did not help, and what is left

- **Huge pages** for the whole heap, again, in the hope of fewer TLB misses in the loop. `calibrate` took 10.8 to 11.0
  seconds of user time with them and 10.4 to 11.4 without; `logistic` 12.5 to 12.9, and 12.0 to 13.0.
- **A Parquet decoder of our own** was not written. Of 1.7 s for `calibrate`'s load and two iterations, 0.26 are Snappy and
  0.22 the kernel zeroing pages. Unpacking and narrowing, which it would save, are about 0.2.
- **Longer steps.** A lane keeps its thread for 16 times as many rows if no job waits (68a6364). 20 iterations of `stumps`
  took 2.5 to 6.9 s off and 2.6 to 4.9 on, six turns each. In 15 quieter turns the medians were 0.58 and 0.53 s,
  from 0.45 to 3.18 and 0.42 to 2.72. It is kept on that weak evidence.
- Each pass over floats costs about a nanosecond a row, and `stumps` makes a dozen. They are not fused.
- Still slow, in nanoseconds a row: `%` of floats, and the digits of a number as text, about 200; `LIKE` a pattern that differs
  by row, 150; `tanh` and `log(base, x)`, 80; `DECIMAL`, 50 to 80.
