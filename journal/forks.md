# Forks, and one mechanism for every question about the past

Twenty settings took twenty edited files. One bad row ended a long run for good. Nothing could say why a claim was not flagged. All three need
the same thing: to go on from a saved version with a change.

## A fork is a run with a first checkpoint

A run with nothing saved began from an empty head. Now its submission may name another, in irreplaceable files. Admission, recovery, replay
and delivery are unchanged, and the prepared tables are found by their fingerprints, as by any second run. The submission is derived from the parent's, so no file is pinned again.

The fork gets copies of its first carried rows, and of the inputs that its parent has copied. Sharing the parent's files would need counts of references in repair, drains and deletes.
The copies pass through one worker, which will not do for carried tables of terabytes.

## Carried tables at an old version

| option | cost |
| --- | --- |
| Keep every checkpoint | A table that changes wholly in each of 30 iterations takes 30 times its size, three times over, for a fork that may never come. A stream grows without end. |
| Let the fork's own first epoch repeat the parent's iterations | One run with two workflows, or with a chain of them for a fork of a fork. It could not outlive the old batches, and would fail after it had been accepted. |
| **A scratch run repeats them, and the command waits** | The parent's time up to that version, without its sinks. |

What is there anyway is used first: a checkpoint has a snapshot and all changes since, each with its version. A run that fails or is cancelled now keeps that, and every run keeps
its back edge. A run with a stream also keeps the snapshot before, which doubles its carried tables on disk. So neither mending a failed stream nor a question about
its newest version needs old batches. Each saved version also has the digest of its batches now, and the scratch run's must match.

A scratch run cannot simply have `iterations: V`, as a last iteration evaluates no `next` or `update`, and sees `$last`. So Loop End ends the run after `V` and does not tell the workers.

## Previews and "why not" are scratch runs

A preview of version `V` is a fork at `V - 1` whose only sink is `SELECT * FROM step WHERE ...`, and which stops after `V`. `why --not` follows the key's columns back through
the graph, and asks such a query of every table on the way, in one run. So both have the engine's exact answers, its limits, its queue and its recovery. An evaluator
in the worker that takes the request would be quicker for small data, but would be a second engine, and could not rank a row among ten billion.

A scratch run is named by the digest of its question. A client whose worker dies asks another, and finds the work under way. It is deleted ten minutes after its end, or with its parent.

`why --not` works by steps, not by operators: conditions are merged into joins, so an operator means nothing to the analyst. It leaves out the columns that the
run never fixed, or it would have to read `notes` for no reason.

## `why` searches a window

It took 4 s after 100,000 versions, as it searched them all, also with `--at`. An index of keys would cost every run time and disk. It now searches 1,000 versions, and only the one with `--at --json`.

## Sweeps share their reading, and not their passes

A sweep fixes its inputs once, and the queue lets one run prepare the tables for all. In a sweep of six, five runs decoded no value. But on 10 million claims that is the smaller part:
a warm run of `calibrate` with another value takes 3.5 s of processor time, and a cold one 5.0 s. So [the aim of 4 cold runs for 20 values](measurements.md#lakes-forks-and-sweeps) leaves 0.9 s for each loop,
and is missed by far. No parameter is in a prepared table's key, all runs get one placement, and the other 19 wait until the first has prepared.
By `perf`, on 4 workers of a busy host, the sweep's processor time goes to:

| work | share |
| --- | --- |
| decoding the inputs, once | 1% |
| compiling and planning, with the dry runs | 4% |
| passes that settle rows, and their samples | 12% |
| binding rules | 5% |
| the other work of lanes, on the rows that each run flags or has in doubt | 46% |
| messages, checkpoints and the catalog | 30% |

So runs that shared every pass would still cost about 14 cold runs. A stage's settled rows are lent to one run at a time, but a box holds another run's state only until their cutoffs part.
With [prepared predicates](prepared-predicates.md) the sweep takes 77 s (74 to 82) against 82 s (80 to 82), which is 16.1 cold runs against 17.0: three turns of `bench/experiments.py sweep` on 16 idle cores.

| option | verdict |
| --- | --- |
| One pass over the rows for all runs | Not built. A loop already skips 95% of its rows. In one of those six runs the passes had 3.5 of 17.5 busy seconds, on a crowded host. The rest is work on the rows that the run itself flags, and the fixed cost of its iterations. |
| One run, with the parameter as a column of every table | It would share the fixed cost too, but each run must be paused, forked and failed by itself. |

## Wrong guesses

- A carried table that is new in a fork was at first saved like any other, by its changes. No checkpoint then has its `start` rows, and the first failure would lose them. Such a fork's first version is a snapshot.
- A run with a stream first kept only its newest snapshot. A preview of the very version that has a snapshot needs the one before, and was refused once old batches were gone.
