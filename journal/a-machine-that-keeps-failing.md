# A machine that keeps failing

**Problem.** One machine of four crashed every 10 s and was restarted each time. `calibrate` on 200 million claims then
saved nothing, and its status gave no reason. If the machine stayed dead, the run finished. Two things combined:

- The coordinator kept no memory of a death. It blamed workers only for trouble that no death explained, and forgot even
  that when another worker took the run over.
- A run with fewer workers than it wanted ended its epoch for a larger one as soon as the epoch was 5 s old. So the run
  started its work before the loop again at each crash, and again at each return.

The aim is that such a machine at most doubles the time of a run in which it stays dead.

**Why the tests missed it.** A test's run prepares in a fraction of a second, so it fits between any two faults. And
every test, also in the simulator, stops its faults and only then asks that the runs end. The simulator did let one fault
last, but never one that comes and goes. Nothing checked that a run makes progress while faults go on.

## Where the failures are counted

These were compared by reasoning, and only the last was built.

1. *In the coordinator's memory.* It is lost when the coordinator is the machine that crashes.
2. *In the run's record.* That survives the coordinator, but each of a hundred runs has to lose an epoch to learn it.
3. *Each worker counts the restarts that it sees, and they gossip.* A worker that sees a restart late cannot tell it from
   the one that it has already heard of, so the count runs away.
4. *In the catalog's list of members, with the time of day.* A wrong clock would end the back-off, or make it endless.
5. *In that list, as counters without times.* Every coordinator reads the list anyway. The counters only grow and are
   merged by their maximum, so many runs and the eight workers of a machine can all report one failure, and it counts
   once. Each worker times the back-off from when it saw a counter change. A worker that has just started therefore
   leaves a machine out for too long, by at most one back-off.

The policy is in `crates/protocol/src/backoff.rs`, and [operations.md](../docs/operations.md#a-machine-that-keeps-failing)
has its numbers. The first failure has no back-off, because it may be a planned restart, or a false alarm about a worker
that still has its tables. A coordinator whose own machine is in a back-off hands the run to another before it begins an
epoch. With two machines, the failing one holds the second copy and gets no work, so an epoch can now have one worker.

## When a run grows

Back-off alone is not enough: a machine that has failed once would still interrupt the work before the loop by
returning. A run now grows only if the iterations that are left repay twice what its preparation took
(`crates/protocol/src/scale_out.rs`), and it first saves the versions that are under way.

Tables that are complete already outlive an epoch. A table that is half built does not, and that was not changed: with
these two rules the run loses it once, as it does if the machine stays dead. Keeping it needs senders that keep their
pieces of a shuffle. That would make growing cheaper, and the rule would then only need a smaller cost as its input.

## Measured

`bench/flapping --periods dead,10 --repeat 3`, with `--victim coordinator` and other periods as the table says. That is
`calibrate` on 200 million synthetic claims, on four workers of one thread each, so that the work before the loop takes
about 14 s. The first crash comes 5 s after submit. The host was shared and very busy, with a load of 29 to 158 on 32
cores. Every run that finished gave the same digest. "Before" is 05b55ff. "After" is this change as it was just before
it landed as 5ac5318, without the last correction below.

| the machine | before | after | after, and it is the coordinator |
| --- | --- | --- | --- |
| stays dead | 40.7, 41.7, 40.6 s | 45.6, 41.0, 40.9 s | 42.9, 46.0, 41.3 s |
| crashes every 10 s | nothing saved in 120 s and 24 epochs, three times | 41.3, 40.1, 41.3 s | 44.0, 39.8, 39.7 s |
| every 3 s | not run | 44.9 s | 40.7 s |
| every 30 s | not run | 40.8 s | 47.0 s |

Each run after the change had two epochs, except for that of 47.0 s. It had four, and we did not find out why.

With a long loop the run does grow, and loses the machine again. With `--claims 50m --iterations 800`, one run each took
53.8 s with the machine dead, 58.7 s and 4 epochs with a crash every 10 s, and 51.1 s and 5 epochs with one every 30 s.

## What we got wrong

The simulator's story (`crates/sim/src/flapping.rs`) runs each seed twice, with the machine dead and with it failing, and
compares the times. Its first 200 seeds found three mistakes.

- We counted a silence only if the worker was still away when the next epoch had been put together. A machine that was
  paused for 2.3 s in every 3 was always back by then, and the run never ended. The failure is now counted when the epoch
  ends.
- A coordinator that was itself cut off, again and again, blamed the others and kept the run. It now asks workers of
  other machines, and counts a failure of its own if none answers.
- An epoch of one worker stopped the process where the grid was forced on.

One seed took 2.5 times as long for a reason in the story itself. The simulator gives each worker a random memory budget,
a run goes by its coordinator's, and the two runs had different coordinators. With equal budgets that seed takes 1.1
times as long, and the story now uses equal ones. Another seed showed no reason in its status, as the crashed workers were
back within milliseconds. A loss now always gives one, until the next version is saved.

One seed in a later 600 took 2.6 times as long. The coordinator missed first one worker of a cut-off machine and then the
other, and counted each failure on from that worker's own entry, which was behind. It now counts on from the machine's
total. The run also took the machine back twice, so each failure in a row now doubles the gain that growing must promise.

An epoch on one machine also brought a defect, which seed 1000000048 of the older stories found. If that machine was cut
off from all others but not from the catalog, it kept the run for ever. It now gives the run up after a few seconds, if
two other machines are listed.

Seed 5000002278 took 2.4 times as long (397 s against 163 s), with the same four workers, shards and plan under another
coordinator. The markers' trace showed where the time went: on the channel from the coordinator to itself. In a grid, the
few rows of the other workers travel with their markers and need no credit. A worker's channel to itself is never quiet, so
its own rows went through the window, which is 64 bytes in this seed, with one compute job for each round. The slower
coordinator happened to own twice as many rows. That channel's window is now at least what a quiet channel carries, and
the seed takes 131 s against 127 s (`cargo run --release --example simulate -- 5000002278 --log`). Real windows have at least 8 KiB,
so a real fleet will gain far less, and that was not measured.

## What is left

- An epoch that begins for another reason, such as a new plan, takes in any machine that is not in a back-off, whether
  or not that repays preparing its tables.
- The scheduler does not know of the back-off. It may give a run a placement with such a machine, and the coordinator then
  replaces it.
- While a machine is left out, its crashes are still counted, but its pauses and cuts are not, as no run meets them. It
  is tried again when its back-off ends, and that can cost each run that takes it an epoch.
