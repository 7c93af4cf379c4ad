# Amendments: one write, and a new epoch

An analyst gives a live run new rows for a state table. They must hold from one version `A` on, for every operator, through any failure, exactly once.

## Which version

With `L` in flight and `S` saved, the checkpoint holds the states `S + 1` to `S + L`, and each was made from the one before by a
saved iteration. So `S + L` is the earliest that can change: no saved work has read it. `S + 1`, the obvious choice, would leave `L - 1` states
that were made from the old rows.

| option | for | against |
| --- | --- | --- |
| Ask the coordinator, which holds Loop End back, writes the record, and uses the first version that it has not made | No work is done twice. | Loop End waits for the catalog. A paused or queued run has no coordinator, and one may die halfway, so the next option is needed as well. |
| **Any worker writes the record, with `A = S + L`** | One path for every phase. The answer waits for no iteration. A stream that waits for tomorrow's batch uses the rows tomorrow. | The unsaved versions are done again, and carried tables are restored. |
| The same with `A = S + L + 1` | No checkpoint ever has a state that lacks its amendment. | An idle daily stream would use the rows only the day after tomorrow. |

Only the second was built. It adds no message and no kind of recovery: the epoch ends as it does for a new plan.

## Why it is safe

- The write that records an amendment computes `A` from the record that it swaps. So `A` is unsaved at that moment.
- A commit swaps the same record, and does nothing if it has read a version that was amended since the epoch began (`coordinator/saver.rs`). That also
  covers the end of the run: it cannot fail, or finish by `until`, on rows that have been replaced.
- Every state passes through `LoopEnd::set_state`, be it from `start`, `next` or a checkpoint, and the rows are put in there. Doing so twice changes nothing.
  A replay and a fork use the same code.
- The rows are an irreplaceable file before the record names them. The amendment counts as an order, so it is confirmed as a pause is.

The coordinator keeps its fence. Taking that away, as a pause does, would be one line shorter, but the run would then wait for a takeover.

## What else it touched

- **A rule set without a `next` was taken to be constant.** With several versions in flight, a `next` that applies rules must use the newest, which
  only the coordinator has. For a set that never changes, the compiler let any worker use those of the version at hand. After an amendment that is wrong for `L - 1` versions. Always
  using the newest would send such workflows' rows to one worker. So at first an epoch's definition said whether a rule set had been amended. [Forks broke that too](bugs/R2-F3-frozen-rules-were-applied-at-the-wrong-version.md), and the newest are always used.
  It was found by reading every use of `start` and `next` in the compiler and the optimizer. The others are estimates, or are checked as the run goes.
- **The record is written at every checkpoint**, so it cannot hold a year of daily amendments. It has the newest eight, and the name of a file with those before.
- **Rows are sorted as `next` sorts them**, or two equal states would have different digests.
- **CSV is sent as text**, and is cast by the cluster. Inferring types first would make 7 of the code `007`. It was first read as an input is, and an independent check found
  that an unedited download then changed the state: `-a > 5` kept the apostrophe that guards it in a spreadsheet, and the empty text became NULL. The reader is now the writer's inverse.

## In the simulator

The story `experiments` amends and forks runs through a storm, and compares every row with a model. Before there were mirrors, 2 of 800 seeds tripped the check that a version is never saved with other rows. In both,
a commit was lost with the catalog before it was confirmed, and an amendment then changed those versions. Readers and databases get only confirmed versions, so the check was wrong: it took the output for a function of workflow and input alone.
It now forgets such a commit once the amendments differ. With mirrors, 820 seeds from 3086000000 pass, with 7,390 amendments and 3,052 forks.

## Limits

On 10 million claims `baton amend` returns after 55 ms (54 to 58), in three turns of `bench/experiments.py amend`. It took 65 ms (63 to 76) while the newest state was read only after the rows had been checked.
It waits for no iteration, so this is more than two of them only in a loop that is as quick as this one.

That aim **is missed** here, where two iterations take 30 ms even on 100 million claims. With the run paused, on a busy host, the command took 30 to 45 ms, and `baton status` 11. By `strace`, half of the
worker's part is the sandbox, which compiles the workflow to check the rows, and a third is the three rounds of fsyncs that confirm the write. Checking the rules in the worker would save
about 10 of 55 ms, and give up the sandbox's limits. It was not built.

An amendment waits up to 0.4 s for the run to save a version after the one before. In a slower loop,
[a long series takes the version after](bugs/R2-H11-amendments-keep-a-slow-loop-from-saving.md).
