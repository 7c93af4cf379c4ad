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
and the sender alone keeps within the receiver's budget. Within a machine only the sparse form is used, as a byte there costs about as much as the subtraction. A narrow run on one host keeps no frames.
