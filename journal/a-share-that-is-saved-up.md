# A share that is saved up, and no narrowing

**Both were built, [lost on a fleet](#on-a-fleet), and were taken back.** The share is kept as [a patch](a-share-that-is-saved-up.patch).

**Problem.** On a day of 400 workers without a store, the slowest 1% of small and medium runs took 6.2 and 12.4 times their time alone, and the median medium run 3.3 times. Most of those had been [narrowed](widths-under-load.md) from 110 workers to 48.
An iteration of a giant beside them took 6 to 20 times, although [a third of each worker](giants-under-churn.md) was owed to it. The aim for all is 3.

## Why a third was not a third

A run was owed time only while it had a job, and collected once that was 5 ms. Whatever it used was set against that, down to a debt of 30 ms, even if nobody else had wanted the thread.
So a giant that had just had a worker to itself waited there for 105 ms when a shorter run came. A version is a chain of stages, each waits for the last of 400 workers, and one of those is nearly always in that state.
The limit for a giant is 2 on this day, as some machine always runs half of the time.

## The model

[The older model](one-queue.md#the-order) has one job for each iteration and no debts, and cannot show that. `cargo run --release --example stages` has chains of stages in steps of a millisecond, slow machines that change every 10 s, caches, and a giant that never ends.
It has no memory, network, kernel time or deaths, and its shapes are rough copies of a fleet's. With the rules of 0.2.0 it gives the giant's 5 to 10 times, but only half of the fleet's tails for the others. **So it compares rules, and foretells no fleet's figures.**

A cell is the median and the 99th percentile against the time alone, over eight days. "That" is the row in bold, or above it the second row.

| | beside `calibrate`: small | medium | its iteration | beside `logistic`: small | medium | its iteration |
| --- | --- | --- | --- | --- | --- | --- |
| narrowed, as in 0.2.0 | 1.0, 1.7 | 2.1, 5.0 | 4.7, 9.5 | 1.0, 1.7 | 2.3, 5.8 | 4.0, 7.2 |
| never narrowed | 1.0, 1.8 | 1.7, 3.6 | 4.3, 10.4 | 1.0, 1.8 | 1.8, 4.0 | 3.4, 7.0 |
| that, by the worst worker | 1.0, 1.8 | 1.6, 3.4 | 4.3, 10.0 | 1.0, 1.8 | 1.7, 3.9 | 3.5, 6.9 |
| that, in equal parts | 1.0, 1.8 | 2.2, 4.2 | 5.1, 12.3 | 1.0, 1.8 | 2.3, 4.6 | 4.6, 7.3 |
| equal parts, without their slow machines | 1.0, 1.7 | 1.6, 3.6 | 4.4, 9.5 | 1.0, 1.8 | 1.7, 3.8 | 3.5, 7.0 |
| never narrowed; a debt of 10 ms | 1.0, 1.8 | 1.7, 3.7 | 3.4, 6.7 | 1.0, 1.9 | 1.9, 4.4 | 3.1, 6.1 |
| **never narrowed; 10 ms saved up or owed** | 1.1, 2.4 | 2.1, 4.9 | 2.5, 2.8 | 1.1, 2.1 | 2.0, 4.4 | 2.9, 5.5 |
| that, but narrowed | 1.1, 2.3 | 2.5, 6.6 | 2.5, 2.8 | 1.0, 1.8 | 2.5, 6.3 | 3.9, 5.5 |
| that, with 30 ms | 1.1, 2.4 | 2.1, 4.6 | 2.5, 2.8 | 1.1, 2.1 | 2.1, 4.4 | 2.7, 5.3 |
| that, and gaps are free | 1.1, 2.1 | 2.0, 4.2 | 2.7, 3.4 | 1.3, 2.7 | 2.5, 4.7 | 2.8, 5.5 |
| that, with two thirds shared | 1.1, 2.3 | 1.9, 4.2 | 2.7, 3.4 | 1.1, 2.0 | 1.9, 4.1 | 2.9, 5.5 |
| that, with a fifth for the giant | 1.1, 2.0 | 1.9, 4.0 | 2.7, 5.2 | 1.0, 1.8 | 1.7, 4.0 | 3.7, 8.7 |
| that, with half for the giant | 1.1, 2.4 | 2.1, 4.9 | 2.5, 2.8 | 1.2, 2.5 | 2.3, 6.3 | 3.0, 3.7 |

## What was built

- **No narrowing, and no limit on the number of wide runs.** By itself that takes the medium runs' tail from 5.0 to 3.6. A narrowed run has more than twice the rows on each worker, and there are more placements to be cold on. `admission/crowding.rs` was deleted, with its six constants.
- **A run's share grows while it has no job, up to 10 ms, and its debt has the same bound** (`host/pool/queue.rs`). By itself that takes the tail of an iteration of `calibrate` from 10.4 to 2.8, and that of `logistic` from 7.0 to 5.5.
  **The price** is most of what the medium runs had gained: 4.9 for 3.6, and 2.4 for 1.8 for small ones. It was paid, as a giant that crawls keeps the next one queued.

## What failed

- **Equal parts of the fleet,** so that no two placements overlap. We expected most from this. It is worse, as a part cannot avoid its slow machines, and today's second cut of only the fast workers can. Leaving those out of a part only draws level.
- **Judging a placement by its worst worker** gains 0.1 to 0.2, which is within what the seeds differ by.
- **Not charging a run for the gaps that it fills** seemed only fair. But `logistic` then takes its third on top of them on every worker, though only the slowest matters.

## On 24 machines

One day was played with these rules, on 192 workers with 44% offered, and stopped after 420 s. It has no control on the same fleet. **It missed the aims:** small runs took 3.1 times their time alone at the median and 44 at the 99th percentile, and medium ones 4.1 and 35.
Most of that tail came in 30 s without the catalog. But before then single runs took 11 and 27 times in one epoch, while `rings` loaded, and the log does not say why. `rings` ended in 3.6 times its time alone, and the four later giants had not ended.
A second `logistic` passed a waiting `calibrate`, as it shared the first one's tables and so needed little room. Such a twin holds all that memory once the first has ended, which admission does not foresee.

## On a fleet

3edf4c75 and 86766bfe, which has both rules, played [one day each on the same 50 machines](the-main-job-without-a-store.md#the-days), at 91% of the fleet's time. Of the runs that began in the first 100 s:

| against the time alone | 3edf4c75 | with both rules |
| --- | --- | --- |
| small: the median; the slowest 1% | 2.0; 9.2 | **3.6; 16.8** |
| medium | 3.8; 11.9 | **8.5; not ended** |
| medium runs open after 100 s; after 200 s | 7; 11 | **17; 38** |
| versions of `rings` after 200 s | 4 | 6 |

By 300 s there were 56 medium runs at once, hardly one ended, and the workers were idle for half of the time. That is [the collapse for which the limit was made](widths-under-load.md). The model has no network, and so could not show it.
The small runs were slower already with only 4 to 11 medium ones open, as the model had foretold of the share. That build has other changes too, so neither rule's own part is known. The giants gained too little to pay for either.

With both taken back and all else kept, a like fleet gave 1.6 and 9.0 for small runs, and 3.1 and 10.4 for medium ones. So these two rules were the cause.

**Our mistake** was to delete a guard that a fleet had shown to be needed, on the word of a model that lacks the very cause.

## What stands in the way

No row has all three tails under 3. An iteration of `logistic` is one long job, so on a slow machine that a medium run keeps busy it takes 2 × 3 times its time. Only work that moves within a version could help there.
