# Explaining a run

`baton explain RUN` is Baton's `EXPLAIN ANALYZE`: it shows the rows, bytes and time of each operator of a running or
finished run. This entry is about collecting those figures from many workers without slowing the run.

`baton explain RUN` and the console need rows, bytes and time from every worker. A run may have 1,000, and what reaches
the coordinator in each iteration is what limits its width. Figures are from a busy 32-core host, at a load average of 80 to 290.

## Pull, and not through the coordinator

Only the third of these was built; the others were dropped on arithmetic.

1. Counts ride on each worker's `Checkpoint`. That is no new packet, but calibrate has about 60 operators: some 1 MB an
   iteration into the coordinator at 1,000 workers, whether or not anyone looks.
2. They ride on the answers to the coordinator's heartbeats. That no longer grows with the iterations, but still goes to the coordinator.
3. Each worker keeps its own counts, and whichever worker is asked collects them (4ef0976). Nothing is sent while no one
   looks, and a run without a coordinator can be explained. The question goes down a tree of 32 branches, and readings merge on
   the way up: only a few numbers for each worker stay apart.

`curl WORKER/v1/runs/ID/explain`, five times each while calibrate ran on a million claims: 1.6 to 29 ms for 4 workers,
and 7.6 to 23 ms for 100. The answers had 20 and 34 KB. It has not been tried on more than 100.

Once a run has ended, its reading is written to the catalog, after the last commit, so that no client waits for it. As
a file of the checkpoint it would have needed a place in the record, and so a wait for the slowest worker before that
commit. The price: a coordinator that dies in that moment leaves the figures in the workers' memory only, without its own.

## What counting costs

The operators already read the clock. The meter adds a lock for each step of a lane, and two readings of the clock for
each batch. I compared 6a6968e with a build in which every method of `Meter` and `Tally` only does the work that it
wraps. These are the workers' CPU seconds, on 4 workers of 2 threads, in turns, as median (range):

| calibrate | counting | not counting |
| --- | --- | --- |
| 10,000 claims, 1,000 iterations, 7 runs | 3.33 (2.87 to 3.96) | 3.50 (3.17 to 3.82) |
| 1 million claims, 100 iterations, 9 runs | 2.30 (2.07 to 2.74) | 2.49 (2.30 to 3.03) |

Counting cannot make it faster, so this says only that the cost is below the noise. In `perf record baton run` of the
first row, which is nearly all fixed cost, the meter's functions have 1.0% of the samples, with what is inlined in them,
and all reading of the clock, the operators' too, another 1.0%.

Bytes are counted only where they are known anyway: at inputs and at edges. At first I sized every batch of every
source, and then saw that sizing a text column takes a pass over it. Between fused operators there is no size to tell,
as a column is copied only when it is read.

## The simulator

A time must not change a message's length, or a seed would not replay. So times are floats, which have a fixed width,
and so has the rank of a worker that was picked by time.

## What I got wrong

- The first table had one line for all time outside operators, and in calibrate it was the largest: 39%. Split in two,
  nearly all of it was inside lanes: 38% with 8 threads a worker, and in a later run 8% with one. So it has a line of its
  own, "setting up lanes". It is what remains of a stage's time after its operators', and is not measured by itself.
- An edge that had carried 104 KiB showed 37 ms of waiting for credit, which it cannot have lacked. By the code, version
  2 could begin before version 1 and be taken for the oldest, so that waiting for its turn counted as backpressure.
- The figures began anew with each epoch. But shards now leave a slow worker by a new epoch, which would throw away the very
  figures that said why. A worker now goes on counting while the plan stays the same (877478a). Work that is done again
  counts again: after a quick pause and resume, a test found 7 iterations behind 5 saved versions.
