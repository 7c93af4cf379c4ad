# Only the rows whose keys have changed

## The problem

A loop that converges changes ever fewer keys, and still read every link in every iteration. This is the share of the providers whose risk changes in `rings`, on 3 million claims, by a model in NumPy.
The loop ends at 47, once its cutoff has stood still.

| iteration | 1 | 5 | 8 | 10 | 12 | 16 | 20 | 24 | 28 to 47 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| share that changes | 1 | 0.99 | 0.88 | 0.52 | 0.19 | 0.07 | 0.04 | 0.008 | 0 |
| greatest change | 466,266 | 1,785 | 92 | 15 | 3 | 1 | 1 | 1 | 0 |

So two thirds of its iterations need a tenth of the rows or less, and from the eighth on a change fits in a byte. The first fifteen need all rows whatever is done, which bounds the gain of the loop at about three times.

## Options

| option | verdict |
| --- | --- |
| Differences in every channel, as in differential dataflow | Not built. Every operator would need retractions and state that lasts from version to version, and a rollback would have to undo that state. |
| Keep the results of batches whose inputs are unchanged | A thousand changed keys touch every batch. |
| Compute again the groups that have a changed row | It serves any aggregate. But a provider has 700 links and the busiest 3% of all, so 1% of changed rows touch nearly every group. |
| The aggregate compares the gathered columns that it is given with the last version's | No change to a lane, but joins and filters still run for all rows, and a fused region hides the columns. |
| **A lane keeps its totals with the tables that gave them, and runs the changed rows twice: out with the old tables, in with the new** | Chosen. |
| An index from each key to its rows, to find those | Not built. It takes 4 bytes a row, and an estimated 10 to 15 ns to make. A scan of the key against a bitmap takes under 1 ns, and none if no key has changed. |

## The design

`operators/incremental`, and the rule `update-changed-rows`. It serves a prepared table that is joined with the loop's tables, filtered, and aggregated by fixed keys.

**Nothing is ever "applied to the state".** What a lane keeps is a fact: these rows and these tables give these totals. The next lane compares the rows by their digests, and the tables value by value. It does not ask which version they
were of. So versions may overtake each other, and a test goes back to earlier tables at random. A lane takes the totals out of the cache while it changes them, so an error or a cancellation loses them and cannot leave them half done. They end with
their epoch, and are never saved. What leaves the aggregate is a copy. Hence no update can be applied twice after a rollback, or be seen by an earlier version.

- **When.** In each version 256 rows are looked up, and compared with what they found before. Totals are made once a tenth or less differ, and dropped above a fifth. Until then no table is held on to.
- **Which aggregates.** Counts, and sums and means of integers, subtract. An extreme cannot, but need not if the row that leaves was not the best, or if one as good comes: so it is in components and shortest paths.
  Otherwise, or if a sum might leave 64 bits, the totals are made anew, and the lane waits twice as long each time before it tries again.
- **What follows is unchanged.** The aggregate gives all its groups, with the same fixed columns, and the counts of rows are those of a full run, so no replan is misled.

## Differences between machines

Where bytes are dear, the integers beside a frame's fixed columns go as differences from an earlier frame's (`runtime/executor/differences.rs`), if that saves two bits a value. If under a fifth have changed, only those go, with a bit for each row, and a column that has not changed takes a few bytes.
In a grid a version may overtake the one before it, so only a frame of a version that Loop End has seen complete is sure to have arrived. Each kept frame is named by exactly one later frame, which frees it at both ends. So there are no acknowledgements,
and the sender alone keeps within the receiver's budget. Within a machine only the sparse form was used at first; [now both are](large-look-ups.md). A narrow run on one host keeps no frames.

## What each part gains

`rings` on 24 million claims with 400,000 providers, so that a lane has rows of most of them, as on a fleet. It had 4 workers on two labelled machines, wired as a grid. These are single runs of development builds on a busy host, with equal digests.
Bytes are all that the kernel counted, with sinks and checkpoints, and are not packed into bits as a network's are. The first column's build is older by other changes too.

| for each iteration | neither | differences | both |
| --- | --- | --- | --- |
| s of CPU: iterations 7 to 11; 12 to 17; 24 to 28; about 34 to 40; 41 to 45 | 0.46; 0.44; 0.48; 0.46; 0.46 | 0.37; 0.41; 0.39; 0.37; 0.30 | 0.40; 0.42; 0.28; 0.17; **0.12** |
| MB between machines, likewise | 19; 16; 20; 18; 15 | 9.5; 9.1; 4.4; 4.8; 3.0 | 9.1; 8.9; 3.9; 4.8; 2.2 |
| the whole run: s of CPU; MB within machines; MB between | 27.8; 1,125; 967 | 23.8; 578; 494 | 20.4; 588; 498 |

On 3 million claims the work before the loop hides most of it. These are processor seconds of whole runs in three turns, of one build with the rule and without:

| | with | without |
| --- | --- | --- |
| `rings` | 2.06, 2.20, 2.23 | 2.26, 2.22, 2.43 |
| `labels`, 15 iterations | 1.76, 1.69, 1.77 | 1.77, 1.85, 1.82 |
| `peeling`, a k-core | 2.55, 2.51, 2.59 | 2.57, 2.72, 2.71 |
| `cover` | 2.30, 2.36, 2.26 | 2.33, 2.20, 2.31 |

## The floor on a fleet, and what stands in the way

400 workers took 2.75 s an iteration of `rings` over 10 billion claims before this work, for an aim of 1.06. A worker has 18 million links, and meets 6.4 of the 10 million providers. It was busy for 0.66 s, and the busiest, on a starved machine, for 1.66.

| for each worker and iteration | measured there | floor |
| --- | --- | --- |
| gathering from a table of 40 MB, with building it | 17 ns a link | 3.0 to 5.4 |
| adding into 51 MB | 13 ns a link | 4.3 to 8.2 |
| bytes within its machine | 69 MB | none, with one worker a machine |
| bytes between machines, for each machine | about 57 MB, by `explain` | 3 bytes a provider each way at first, and nearly none at last |

The first two measurements include the first version, which matches and numbers. Their floors are of C loops with the same distribution on one host: the lower with huge pages and a prefetch 64 rows ahead, the higher with neither.
So an iteration in which all keys change costs at least 0.13 to 0.25 s with this order of the links, where one that stayed in the cache would cost 0.05.

- **Iterations in which everything changes are as they were,** but for their bytes. Only blocking the links by provider would avoid those misses. That needs a second pass through a buffer of 4 bytes a link, and was not built.
- **An iteration in which nothing changes still costs a quarter.** Every group is given, merged, divided and indexed again, at about 15 ns each, and there were 7.5 million groups for 17.5 million links. To avoid that, "unchanged" must pass through merges, projections and the building of an index.
- A worker that has once had to make room has no huge pages until its next epoch. That may be so on the fleet, and was not looked at.
- Sums of floats, windows, and keys with up to 256 values or none are not incremental. Nor are the rows of a carried table, so a k-core that deletes its links still copies them.

## Wrong guesses

- That an aggregate gains even if its join has other readers. That join then runs for all rows, and twice more for the changed ones: `contagion` went from 3.0 to 3.5 s. The rule now asks that all readers be incremental.
- That a loop over a bitmap would be vectorised. It took 2 ns a row, and two aggregates behind one join each scanned for themselves, so `peeling` went from 3.6 to 4.3 s. The scan is now shared, and is a gather of booleans.
- That differences within a machine would not pay. Those bytes were ten times the others.
- That huge pages explain the fleet's 17 ns. They are worth a factor of 1.3.
