# Forks, and one mechanism for every question about the past

Twenty settings took twenty edited files. One bad row ended a long run for good. Nothing could say why a claim was not flagged. All three need
the same thing: to go on from a saved version with a change.

## A fork is a run with a first checkpoint

A run with nothing saved began from an empty head. Now its submission may name another, in irreplaceable files. Admission, recovery, replay
and delivery are unchanged, and the prepared tables are found by their fingerprints, as by any second run. The submission is derived from the parent's, so no file is pinned again.

The fork gets copies of its first carried rows, and of the inputs that its parent has copied. Sharing the parent's files would need counts of references in repair, drains and deletes.
The copies pass through one worker, which will not do for carried tables of terabytes.

## One way to inherit

Forks, previews, sweeps and refreshes each copied what they needed by hand, and each forgot something else ([F1](bugs/R2-F1-a-sweeps-runs-had-different-inputs.md) to F10).
All four derive their submission by `Worker::derive`. The three that are new runs get the rest from `Worker::inherit`. Between them they take the parent's record and
submission apart without `..`, so a new field does not compile until someone has decided whether it is inherited.

## Carried tables at an old version

| option | cost |
| --- | --- |
| Keep every checkpoint | A table that changes wholly in each of 30 iterations takes 30 times its size, three times over, for a fork that may never come. A stream grows without end. |
| Let the fork's own first epoch repeat the parent's iterations | One run with two workflows, or with a chain of them for a fork of a fork. It could not outlive the old batches, and would fail after it had been accepted. |
| **A scratch run repeats them, and the command waits** | The parent's time up to that version, without its sinks. |

What is there anyway is used first: a checkpoint has a snapshot and all changes since, each with its version. A run that fails or is cancelled now keeps that, and every run keeps
its back edge. A run with a stream also keeps the snapshot before, which doubles its carried tables on disk. So neither mending a failed stream nor a question about
its newest version needs old batches. Each saved version also has the digests of its batches, and those of a fork or a scratch run must match.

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

## What a sweep shares

A sweep fixes its inputs once, and the queue lets one run prepare the tables for all that are on its workers. But on 10 million claims that is the smaller part:
a warm run of `calibrate` with another value takes 3.5 s of processor time, and a cold one 5.0 s. So [the aim of 4 cold runs for 20 values](measurements.md#lakes-forks-and-sweeps) leaves 0.9 s for each loop,
and **is missed by far**. No parameter is in a prepared table's key, and the other runs wait until the first has prepared.
By `perf`, on 4 workers of a busy host, the sweep's processor time at first went to:

| work | share |
| --- | --- |
| decoding the inputs, once | 1% |
| compiling and planning, with the dry runs | 4% |
| passes that settle rows, and their samples | 12% |
| binding rules | 5% |
| the other work of lanes, on the rows that each run flags or has in doubt | 46% |
| messages, checkpoints and the catalog | 30% |

With [prepared predicates](prepared-predicates.md) it took 77 s (74 to 82) against 82 s (80 to 82), which is 16.1 cold runs against 17.0: three turns of `bench/experiments.py sweep` on 16 idle cores.

Two things were still done needlessly.

**Every run was as wide as if it were alone.** Each worker has its own partial sums for 10,000 providers, its own 50 best rows of each region, and its own messages. A warm run took 1.9 s on two
workers and 2.7 s on four. So a sweep now cuts the fleet into teams, where the workers that it spares repay that each team prepares for itself (`submission/sweep_width.rs`).

**A stage's settled rows were lent to one run at a time.** Runs with the same stage and rows now see each other's widest boxes. We had guessed that their cutoffs part too soon for that to matter.

| one turn each, on 4 workers of 4 threads that shared 3 busy cores | the sweep, in processor seconds | a cold run | rows in passes |
| --- | --- | --- | --- |
| before | 96 | 5.7 | |
| two teams | 57; 49 | 4.8; 4.4 | 723 million |
| and shared boxes | 45; 43 | 4.1; 4.6 | 269; 251 million |

In three turns of `bench/experiments.py sweep` on those cores, with a thread for each worker, it went from 61.6 s (52.3 to 62.4) to 35.2 s (33.6 to 41.2): from 15.5 cold runs (15.2 to 18.5) to **10.3** (8.3 to 10.8).
The cheapest run that we saw took 1.3 s, alone on two warm workers. Twenty of those would be over 6 cold runs. What is left is flat, and is each run's own: it flags, totals and ranks other claims
than its neighbours, and saves its own 320,000 rows.

| option | verdict |
| --- | --- |
| One pass over the rows for all runs | Not built. A loop already skips 95% of its rows. In one of those six runs the passes had 3.5 of 17.5 busy seconds, on a crowded host. The rest is work on the rows that the run itself flags, and the fixed cost of its iterations. |
| Teams of one worker | Not built. By the profile it would save a fifth. But a long run has two machines so that each notices the other's loss. |
| One run, with the parameter as a column of every table | It would share the fixed cost too, but each run must be paused, forked and failed by itself. |

## Wrong guesses

- Teams were first chosen by the loops' estimated work. A sweep over a model's predictions then had each team evaluate the model for seconds, to speed up loops of 70 ms. They now go by what is spared.
- A carried table that is new in a fork was at first saved like any other, by its changes. No checkpoint then has its `start` rows, and the first failure would lose them. Such a fork's first version is a snapshot.
- A run with a stream first kept only its newest snapshot. A preview of the very version that has a snapshot needs the one before, and was refused once old batches were gone.

## A parent that goes on

A fork read its parent's record, compiled its workflow, and then read the checkpoint that the record named. A running parent had sometimes replaced that by then, and the fork failed with "none has a copy".
It is now made once more if the parent has saved meanwhile, with the parent's files pinned as for a backup. To pin at once would cost every fork and preview two writes to the catalog.
The simulator's story `racing_fork` failed on all 12 seeds before.
