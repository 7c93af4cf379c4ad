# One slow machine

Partly superseded: shards now move by [a standby](standbys.md), under one policy.

A straggler is a machine that is slower than the others. As each iteration of a loop waits for all workers, one
straggler sets the pace of the whole run. This entry compares ways to give it less work. A shard is a partition of the
tables that a run keeps in memory, and an epoch is one attempt at a run with a fixed assignment of shards.

**Problem.** Every iteration waits for its slowest worker. On 25 one-core machines of one kind, the same work kept one
always busy and left another idle half of the time. On 64, the slowest was busy for 42.7 s of the loop and the median
for 25.0 s (`baton explain RUN`).

**Options.**

1. *Do slow shards twice.* Not built. A second worker needs the shard's rows first, and then it might as well own them.
2. *Probe each machine before the run.* Not built. The layout would depend on one noisy sample, and differ from run to
   run, so that a second run would not find the first one's shards.
3. *Move shards* (738a1b4). Each worker has up to 16, and measures how long a version keeps it busy. If the gain pays
   for it, the fast copy shards from the slow while the loop runs, and a new epoch finds them in place. No protocol is
   new: a copy that fails is only a shard that stays. Splits and streams are then dealt out in the same proportion.
4. *Let the fast read more* (16e2719). Before a shuffle a worker is given a quarter of its splits, and asks the coordinator for
   the rest one by one.

**Chosen: 3 and 4.** `bench/fleet calibrate --claims 1200m --workers 48`, on 48 one-core machines at eebbad1, one run
each. `yes > /dev/null` took half of one machine, which was already the slowest to load. All three outputs were identical.

| | first saved version | an iteration | in all |
| --- | --- | --- | --- |
| nothing slowed | 23.2 s | 0.46 s | 72.2 s |
| one slowed | 33.1 s | 0.51 s | 93.8 s |
| one slowed, without 3 and 4 (`BATON_PACE_MS=9999999 BATON_GIVEN_PERCENT=100`; b44b8d8 still has the second) | 75.6 s | 1.55 s | 234.1 s |

**What we got wrong.**

- We expected the machines' own unevenness to be worth a third of the loop. It was worth next to nothing: on 64 machines
  the loop took 45 to 49 s with moves, and 48 to 49 s without. Who is slowest changes every few seconds, so shards moved
  three or four times a run, and each new epoch threw away the versions under way: 13% more rows were scored than needed.
  Since ab22c4b those versions are saved first, and a later move needs a look that is three times as long. Runs now move
  shards once or twice. Whether that gains anything on an even fleet was not measured again.
- With 120 analysts every worker is slow by turns, and shards moved 92 times in 7 minutes. So they stayed while the
  coordinator's worker had another run, and on a busy fleet a slow machine set the pace. The mistake was to count a job's wait
  for a thread. Since adfd1b8 only its time on one counts ([a-crowded-fleet.md](a-crowded-fleet.md)).

**Left.** A slow machine must still take in all its shards before the loop, and run the first dozen versions. Two calm
runs on 64 machines, and the last run above, each lost an epoch with no fault made. In the one whose log we kept, a
machine was silent for longer than the 1.5 s allowed; we do not know why.

**Again, with a loop a third as long** (the [sieve](sieve.md) and [top-k-pushdown](top-k-pushdown.md); 64 machines, 1.6 billion claims).
The slowest machine was busy twice as long as the median. Moving shards still only broke even: a cold run took 45.7 s with
moves and 45.3 s without, and warm ones 21.2 and 24.4 s against 19.6 and 20.7. The busiest worker's time fell from 17 s to 13,
but each new epoch emptied the pipeline and sieved every batch again. The sieve's findings now outlast an epoch (73e8bc5).

**Again, on 40 machines of 8 cores** (320 workers, 10 billion claims, f6c8eed). Shards moved in three of four runs of
`calibrate`, although the slowest worker was only 1.25 times as busy as the median. Those runs spent 4 to 6 s longer in
the loop than the one without a move. The rule had two faults.

- It took all work for work that comes again in each version. But a pass that [settles rows](settled-rows.md) is made
  once for many versions, and two stretches with a pass in each made a worker look slow. Passes are now timed apart.
- It priced a new epoch at four iterations, and the copying at ten. Skipping had made an iteration far cheaper, and
  neither of those. Now a new epoch is priced by what the present one has cost: the time to start its workers, and the
  median worker's passes and other work beyond its steady pace. The copying is priced by its bytes, at an assumed 200 MB
  a second for each giver. The gain over the iterations that are left must be twice the sum.

We considered turning moves off for loops that skip rows, but a machine at half speed slows such a loop just as much.
The new rule has not run on that fleet. `tests/faults/test_slow_worker.py` and the simulator show that a slow worker in a
long run is still relieved, and the unit tests of `protocol/src/stragglers.rs` show the prices.
