# Planning again

The planner chooses how to run a workflow from estimates of its tables' sizes. This entry is about adaptive replanning:
a run counts its real rows in its first iterations, and changes to a better plan if the estimates were far off.

**Problem.** The planner guesses sizes, and a loop pays for a wrong guess up to 150 times. One such guess
[sent 30 GiB](loading-a-wide-run.md) over a fleet's network. The first iteration knows the truth.

All figures are from a busy 32-core host (load average 30 to 140), at 10 million claims, by
`bench/guesses NAME --claims 10m --seed 11 [--workers N --threads T]`. Trust CPU seconds and bytes more than times.
**None of this was measured on a real network.** The one revision seen there later was [for the worse](top-k-pushdown.md).

## How wrong the guesses are

Of 27 workflows in `examples/` and `bench/workflows/`, 20 had a guess that was 10 times off or more, and 8 one that was
100 times off. In calibrate, `mistakes` has 15,898 rows for a guess of 1,500,000. Yet on 4 workers only `backlog` has
been seen to gain by another plan, and little. Earlier rounds had made the first plan cautious: it shards prepared tables where that is
cheap, and always aggregates partly. So I wrote eleven workflows meant to mislead it. Six were then planned again, and
five of those are kept in `bench/workflows/`. The cases in `tests/cases` are too small for a guess to matter.

## Options

1. *Count only before the loop.* Not built. Every guess that mattered below is of something in the loop.
2. *Sample the input at submission.* Not built. It could tell how hot a stored key is, but not what a filter on the state
   keeps, nor how a carried table grows. To see what it could give, I took the fear of hot keys out of the first plan:
   `routes` went from 52 to 23 CPU seconds and `reach` from 29 to 21, and `clearinghouse` was sharded by its hot key.
3. *Counts ride on every `Checkpoint`.* Dropped on [the same arithmetic](explaining-a-run.md) as for the meters.
4. *The coordinator asks, through the hubs, after versions 1, 3, 7, 15 and so on.* Chosen (328b5a2). It prices the rest of the
   run by the present plan and by the best one for the counts. What is prepared is free, and any other prepared table costs
   all the work from the files on. If the price falls by a quarter, and by enough for a new epoch, the record gets the
   counts and the choices, and the epoch ends. That happens at most three times. No clock has a part in the prices.
5. *Remember counts for the next run.* Not built. A second run repeats one to three iterations by the first plan, and finds
   both plans' tables unless they were evicted. That was not measured.

Workers are sent the choices, and not only the counts: the search depends on the plan before, which a newcomer never had.

## Figures

4 workers of 4 threads, in turns, at 0070d8e. Median of three (range). The two outputs of each turn are compared.

| | what was wrong | first plan: s | again: s | CPU s | MB sent an iteration |
| --- | --- | --- | --- | --- | --- |
| `standing` | three filters keep 95%, not 1%; the ranking now goes by range buckets | 3.5 (3.2 to 3.6) | 1.4 (1.1 to 2.2) | 38 to 14 | 56 to 0.7 |
| `trusted` | a filter keeps 95%, not 5%; claims are prepared anew, for the grouping | 3.9 (2.8 to 4.3) | 2.0 (1.8 to 2.8) | 43 to 20 | 46 to 14 |
| `routes` | a join has 54 million rows, not 3; likewise | 2.2 (2.1 to 2.4) | 2.1 (2.1 to 2.8) | 33 to 25 | 35 to 0.01 |
| `newcomers` | a carried table starts with 6 rows, and was ranked on the coordinator | 0.94 (0.84 to 0.96) | 0.77 (0.71 to 0.97) | 6.9 to 8.5 | 6.3 to 7.8 |
| `needles` | a join has 62 rows, not 8 million | 0.55 (0.39 to 0.88) | 0.62 (0.51 to 1.31) | 4.8 to 3.3 | 0.004 |
| `backlog` | a carried table stays small, and was asked for a million keys | 1.00 (0.93 to 1.03) | 1.08 (0.97 to 1.08) | 9.3 to 9.0 | 15 to 12 |
| `calibrate` | it keeps its plan | 0.61 (0.57 to 0.67) | 0.61 (0.60 to 0.64) | 6.4 and 6.3 | 0.76 |

So two are clearly faster, and the others are even within the noise. On 16 workers of one thread, once each, `standing`
went from 4.5 to 1.0 s and `newcomers` from 2.0 to 0.9 s.

A review takes 3 to 17 ms of one thread. So it is skipped if no count has changed by half since the last, and in a run of
under 20,000 rows.

## What I got wrong

- **Rows alone gave gains that were not there.** The planner fears that one value of a category has 30% of the rows. With
  true row counts that fear made the present plan look dear: `standing` was planned again, at that time to its harm (45 to 65
  CPU seconds), and `reach` for nothing. Now each row counter also gives its fullest lane. One of the four workflows that were
  [held out](unseen-workflows.md) showed the same; I ran those four once, before I knew, and not again.
- **The same fear hid real gains.** The busiest provider has 3.8% of the claims. A review now samples 2,048 keys of each
  prepared table on each worker (2b75646). The search also had to learn not to shuffle a table again that it had just
  sharded. That found `trusted` and `routes`.
- **Each worker first reported the versions that it had finished.** In a growing table, one that was ahead seemed to have 51%
  of the rows. Now all count the same stretches of versions.
- **`trusted` on 64 workers took a worse plan**: 107 MB an iteration for 78. I blamed a broadcast, and made reviews wary of
  those (bd74759), which changed nothing. A partial group was priced at 32 bytes, and took 8. A truer price keeps the plan
  (0070d8e). First plans keep the old price, as with the new one `clearinghouse` on 64 workers took 69 CPU seconds for 18.
  Bytes were still guessed then. [They are counted now](one-optimizer.md), and both special cases are gone.

Two cautions were there from the start. A count of no rows is not believed: a step that waits for `$last` has them all in
the end. And a later plan that runs out of memory does not pause the run, but sends it back to its first plan. That way
back is tested only as pure code.

## The grid's prices

An all-to-all edge was priced at n packets each way. In a grid it is now 2√n, with twice the bytes while its channels are
quiet (4a54452). That alone made `logistic` on 64 workers worse, 25 to 33 CPU seconds: it sent a partial top-k all-to-all. The
price of going to the coordinator had left out that relays thin such a list. With that (6f16f02) it is at 25 again, and calibrate
went from 51 to 40. These are the means of two runs.

At 10 billion claims on 400 and 1,000 workers, as of 4a54452, none of the four examples broadcasts in the loop. What does
not scale is inherent or known: `rings`, `daily` and `offices` send all of a version's sink rows to the coordinator; and `rings`
works out in every iteration which providers to ask for, though they never change.

## Tests

`tests/test_replanning.py` has a guess corrected, and kills the coordinator. With `BATON_REPLAN=eagerly` any gain will do: the
cases and random workflows then changed their plans 914 times, and 15 tests of `tests/faults/test_processes.py` 289 times,
with the right answers. The simulator does so from seed 2,000,000,000 on: 1,500 seeds with 4,152 changes of plan,
and 600 more at 0070d8e, of which none failed.
