# A slow store is no fault

**Problem.** Baton took a slow store for a broken one, and made it slower. This is root B of [work belongs to the run](work-belongs-to-the-run.md), with the reads of root A.
In `bench/giants.py`, the bad day in miniature, no giant saved a version in six minutes, while the store gave 7% of what it could.

**The limit.** A store that is never idle, and gives each byte once. Nothing here has been on a fleet. The host had three to six busy threads for each core, and the runtime was not optimized. Every figure is one run.

| the scene, without the other changes of this release | before | with all but the withdrawn copies and the longer rest |
| --- | --- | --- |
| `calibrate`, `rings` and `logistic`, against their times alone | none saved in 363 s | 1.4, 2.3 and 2.7 times; every digest right |
| requests given up | 1,800 of 18,887 | 388 of 31,376 |
| small runs: the median, the slowest | 1.2, 21 times | 1.0, 5.1 times |
| medium runs | 2.7, 21 times | 2.2, 3.6 times |
| the claims were fetched, where the three alone fetch them 2.41 times | 1.01 times | 2.97 times |

Each section has its own scene. With a fast store, a cold run over 16 million rows took 3.9, 4.5 and 8.4 s of processor time, and 7.2, 5.3 and 7.2 s before, in turns. That shows no cost, and is too noisy to rule a small one out.

## A second opinion

A read gave up after a minute, or after 20 s if a listing got no answer either, and its worker was blamed. But a worker cannot know whether it is at fault.
Now a run's scan gives up only if the store *refuses* a listing. `SlowDown` is no refusal, and neither is silence. After 10 s the worker has another machine read the very same range (`runtime/executor/late_reads.rs`).
If that succeeds, and the read is still late after a fresh request has had its chance, the worker reports itself. That takes 20 s if it hears nothing at all, and otherwise a minute, as before.

An independent check found that a worker which is cut off from a store that needs 12 s for a read was never left out, as the other machine gives up after 10 s. A worker that hears nothing at all now has only one byte read.
**Still open:** a worker that hears the store, but alone cannot read one object, keeps its run waiting for as long as others need over 10 s for that range.

| option | verdict |
| --- | --- |
| The coordinator asks, as first designed | A new message and a new loop, and the worker must still be told to note its outage. |
| The other machine reads one byte, as for a changed file | A store that is only slow answers that at once, and a healthy worker is blamed. |
| Wait for as long as listings are answered | A worker with a bad path to one server hangs its run. |
| **The worker asks, for the same range** | Chosen. No new message. One whose own reads are late declines, so a store that is slow for all gets no more to do. |

It declines only for a minute, or two workers with a bad path each would wait for each other. A run that waits [gives up its place](whatever-has-a-place-takes-turns.md).
`READ_PATIENCE` could not go. A query, a standby, a look at a batch and an input with a saved copy have something better to do than wait.

## Copies

A copy of a late request goes to the same server. It helps if the first has stalled, and harms if the server is slow. One rule (`s3/hedge.rs`) now covers hedges and the copies of overdue reads:

- A copy counts as lost until it has won. The worker's next one goes only for a read that is four times as late. That patience wears off, eight times slower than time passes, and a win takes it back.
- A copy that is late itself is withdrawn. The first request always stays.

The reserve for "really stalled" reads and the separate loop of copies are gone.

| wrong guess | what showed it |
| --- | --- |
| To earn the budget only by wins, as first designed, is enough. | Arithmetic: eight workers begin with 128 saved copies, and the slow server of G8 has 170 reads in all. |
| Patience alone is enough. | In G7's scene, with three reads for each of 24 workers, it sent 128 copies for 72 reads, and took 74 s where the store needs 40. Each copy stayed to the end. |
| Patience need only be raised when a copy is sent. | It wore off while that read still waited: 654 requests for 200 reads of 15 s. A loss now raises it too. |

Now G7's load takes 40 s on 4 workers and 49 s on 24, where it had taken 62. In G8's scene the load takes 26 s with and without hedges, and the slow server gets 192 requests for 170 reads.

## The window

Each run that reads is sure of an equal part of its worker's window, and of one request. It may use the rest while that is free. So runs need no order among them, and the delays by bytes asked for are gone.
Beside a giant with one slow server, a small run takes 1.2 s, and 1.8 s alone. It had waited for that server's 8 s.

## Less than one request for each worker

The first design had the coordinator grant fewer splits. But a split is far coarser than a request, half of them are dealt out at the start, and each run would have a limit of its own. It was not built.
A store that loses no work gives as much to many readers as to few. What many cost is the delay of *other* runs. So the rule that was there is widened: on a shared worker, a run that has read for 5 s rests while answers come late, for as long as it waits for them.
That had been bounded by 0.1 s, and began after 128 MiB. It halves the queue at the store at best. Its own gain was not measured.

To rest for four times the lateness would cut the queue fivefold. But a worker cannot tell a queue from a store that is late for other reasons, and a giant would then read at a fifth of its speed.

## Reads outlive the epoch

A split's requests are kept by object, version and range until it has been read to its end (`s3/answers.rs`, `runtime/memory/begun_splits.rs`). They go on between two epochs.
The worker lists such a split among those of which it has columns. So the coordinator gives it back, whole, with no change to its rules. It is decoded from its start, so there is nothing to count twice.

They cannot be handed on when the epoch ends, as a lane that meets a dead peer has dropped its reader before that. So the worker holds them from the start, in a sixteenth of its budget.
The eighths of a hurried recovery stay, as inputs in folders still need them.

With two deaths among 16 workers, 3% of the table is fetched again that the dead had read, and none that the survivors had. They had fetched half of theirs again.

## What stands in the way

- **Small runs queue in the store** behind a giant's requests. Only the fleet as a whole can find out whether asking for less makes answers come sooner.
- **A submission's reads** are still dropped after 10 s, and so is an answer that stops for 10 s midway.
- **A store that needs over 40 s for a read** gets a copy of each, as a lost request must be replaced some time.
- **A late read holds up its split.** No other worker takes that over within the epoch.
