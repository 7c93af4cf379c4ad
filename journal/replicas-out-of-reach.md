# Replicas that are out of reach

A saved version is kept on three machines, its replicas. This entry is about two defects that showed when those machines
were alive and could not be reached, and about an audit of every other way in which a machine's trouble could end a run.

## A run failed although nothing was lost

A stream run had saved version 5, and its first batch had since been removed, as is usual for a stream. Its three
replicas were cut off for 10 s, or booted 12 s late. The coordinator found no copy and began to compute the saved versions again,
which is called a replay. The replay needed the removed batch, so it failed, and the run failed with it: "saved versions
were lost". They were on three good disks.

The mistake was to conclude something about the copies from the failure of the replay. There were three ways to mend it.

| option | verdict |
| --- | --- |
| Wait longer before the replay, or before failing. | Any limit is a guess, and a longer outage brings the defect back. |
| Fail only if every listed worker has answered that it has no copy. | This was my first design, and I dropped it before building it. A worker that starts before its disk is mounted gives that very answer. And dead machines stay listed, so in a large fleet the condition would hardly ever hold. |
| Never fail for missing copies. Pause, say why, and keep looking. | Chosen. It is one rule, and needs no proof of a loss. |

So only a user can declare a loss certain, by cancelling the run. The price is that a run whose copies and input are both
gone stays paused, and its followers wait, until someone does so. The reason in `status` names the workers that have not
answered, or says that all have. The record notes that the replay has failed, so the run holds no workers meanwhile and is
not replayed in a loop. It goes on when a reconciler finds a copy, and `baton resume` tries the replay again.

## The audit

| path | found | now |
| --- | --- | --- |
| A run becomes `failed` | In two places: the ledger's error, and the failed replay. Any code in the worker could make a final error from a string. | Only the first. A final error is a `RunError`, which only `runtime/message/fault.rs` can make. |
| Errors of Arrow and DataFusion | All were final, also a lack of memory, and offsets that overflow because a batch is large. | Those count as a lack of room. Arrow's kinds are matched one by one, so a new kind does not compile. |
| One worker cannot spill | **A second defect.** The run paused with "too little room" until a user resumed it, though the other workers had room. | That worker is left out. The run pauses if the same worker fails again before a version is saved, or after four others have. |
| A spill file cannot be read | The epoch ends and is tried again, but no reason was shown. | It has a reason once it repeats. |
| A checkpoint cannot be written, the submission has no copy in reach, or the catalog is away | The run pauses, and goes on by itself. | Unchanged. |
| PostgreSQL is away or refuses | Delivery is retried without end, with a reason. It cannot change the run's phase. | Unchanged. |
| A reader finds no copy | It is told that this worker is unavailable, never that the rows are gone. | Unchanged. |

Two things were left. A run that paused because many disks were full needed `baton resume`, which has since been
[mended](spilling.md#one-huge-value-and-a-full-disk). And `explain RUN` answers "not found" while the workers that have its figures are away.

## A follower waited for as long as a partition lasted

Half of 56 workers were cut off from the others. A worker on the wrong side needed about 2 s to find that it reached no
copy, and the client tried its addresses one after another, so 28 such workers took a minute.

Shorter timeouts would divide that time by a constant, and make a busy fleet look broken. Repeating the request at every
worker would be quick, but each of them searches the whole fleet. Repeating it at a few random workers fails when the run's
side is small. None of these was built. Instead reads are hedged in two places, and no attempt is cut short:

- **The client** (`crates/client/src/hedge.rs`). When an answer is late, it asks the other workers for their role in the run,
  which they know from memory. It repeats the request at up to three of them: the coordinator, a worker of the run, or a replica.
  It does not hedge while an answer is arriving, so a slow line does not carry a large page twice.
- **The store** (`crates/store/src/search.rs`). After 0.3 s it asks four times as many members every 0.1 s, and it remembers
  who supplied the last file.

The table has the longest wait of a follower whose list begins with the wrong half, during a cut of 60 s, for the worse of
a follower that starts before the cut and one that starts during it. The commands are `bench/followers` and
`bench/followers --lose-catalog`, in which that half also loses the catalog. Each column is one run, on a 32-core host
that other work kept busy, with a load average of up to 150. "Before" is 05b55ff.

| seconds | before | after | before, catalog lost | after, catalog lost |
| --- | --- | --- | --- | --- |
| the run itself, between two saves | 1.9 | 1.9 | 7.8 | 3.5 |
| `state --follow` | 58.9 | 3.5 | 60.7 | 3.0 |
| `results --follow` | 58.8 | 3.6 | 60.6 | 3.0 |
| `run` | 17.6 | 3.1 | 15.7 | 2.9 |
| `status` | 0.4 | 0.5 | 60.8 | 2.2 |

The waits include the run's own recovery. The longest that I saw for `state` was 4.1 s, in a trial of 30 s. `run` shuffles
its list, so its figures vary by luck. Nothing was measured above 56 workers.

Three of my guesses were wrong.

- I took a worker that has a share of the run for one that can serve it. The simulator showed, in 2 seeds of 12, that workers
  on the losing side keep their executors for 5 s. A worker now claims the role only while it hears from its coordinator.
- I took the coordinator for a worker that has an executor. Between two epochs it has none (4 seeds of 100).
- I left the submission unhedged, as it is costly. `run` then waited 6.1 s when it first met a worker without the catalog.
  Asking for a better worker after that failure gave 6.2 s, because the refusal itself takes that long. Now the client asks
  for the run's status while the submission is open, and submits a second time only if another worker answers first: 1.6 s.

## Why the tests missed all this

- The tests had the parts of the first history, but never together. Those that removed old batches always left a replica in
  reach, and those that hid every replica left the input whole. The one test that did both emptied the disks for good, and
  accepted `failed`. The simulator never removed an input, so a replay always succeeded there and hid the decision.
- Disks were filled under runs that fit in memory, or under one run that was meant to be paused.
- The test of a cut-off follower had six workers, so trying three in turn passed. The simulator has at most 8 machines, and its
  clients choose a worker at random. No check bounded a follower's wait.

The new tests are `tests/faults/test_replicas.py`, `test_followers.py` and one in `test_disks.py`, all of which fail at 05b55ff,
and the simulator's stories `absent_replicas` and `half_cut_off`. The test of followers counts the workers that were tried in
vain, and does not time anything. The simulator does not run the client, so its story checks only the workers' side.
