# Standbys

**Problem.** Under a rolling restart a wide run stood still. On 50 machines `rings` saved one version in 100 s. On one host, with 8 machines of one core
that get SIGTERM in turn and are killed about a second later, `calibrate` and `rings` saved nothing in three times their calm run's length, and `logistic` 6 versions of 30.
Ending an epoch and starting the next takes 20 ms. The loop waited for rows: a stopping worker's notice was not used, so each stop was a death.

**The rule.** The loop waits for rows only when they were lost without notice.

## The design

A run has a *target*: who should work on it now, and with what shares. While that is worth going to, a *standby* does version 0 for it beside the loop, under a fence that no record has.
It copies the splits and shards that change hands from their owners, and builds what is then lacking. The versions under way are saved, and an ordinary epoch begins, which finds its rows in the caches.
So there is no new way to be wrong: a standby can only fill caches, whose keys already hold all that their rows depend on.

One pure function (`target/policy.rs`) decides for a stop, a drain, a return, new machines, uneven shares and a slow machine. It replaced both `stragglers.rs`, both `scale_out.rs`, `timings.rs`,
`balance::cheapest`, and five graces. A recovery no longer prices anything: held rows stay where they are if memory allows, and evenness is left to a standby.

| option | why not |
| --- | --- |
| Membership in `Open`, with no new epoch | It saves 20 ms. |
| The standby reads the leaver's splits again, on all workers | A share of `logistic` takes 3 s of a core to read, and about 0.6 s of its giver's to copy. On 8 machines both hold the loop up about as long. But reading leaves a returned machine empty, loads the object store, and makes every worker scan for one shard. |
| Leavers are members of the standby, without a share | Every worker of an epoch must own a shard, and a scattered table is named by its group. So a donor serves rows by their cache key from the running epoch, and a coordinator that leaves first hands the run over. |
| The standby becomes the epoch | Its fence would enter the record, and carried tables would need restoring in the middle of an epoch. |

## Figures

The benchmark of churn, on 8 machines of one core. Each figure is one run's time against its own build's calm run, and every digest was the calm run's. The host had two to five times as many busy threads as cores,
the new build was only partly optimized (its calm runs took 1.1 to 1.75 times as long), and the two builds were not run in turns. The faults' times follow the calm run's, so the slower build had longer notices.
In brackets is the part of the run that was saved within three times the calm run's length.

| | upgrade, before | now | starved, before | now | a death, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| `calibrate` | over 3 (0 of 80) | over 3 (0 of 80) | 1.10 | 1.04, 1.26 | 1.05 | |
| `logistic` | over 3 (6 of 30) | 2.01, 2.14, 2.14 | 1.19 | 1.02, 1.13 | 1.21 | 1.15 |
| `rings` | over 3 (0 of 40) | over 3 (21 and 27 of 40) | 1.76 | 1.56, 1.62 | 1.25 | 1.35 |
| `shuffle` | 1.88 | 1.88, 2.12, 2.45 | 1.84 | 1.53 | 1.09 | 1.12 |

On 16 machines that shared the 8 cores, `calibrate` took 2.11 under the upgrade. Once the host had 14 busy threads for each core, it, `logistic` and `rings` were all over 3 there, and `shuffle` at 2.08.
**The aims, 1.5 and 1.8 for an upgrade, are missed.** The whole day, wandering slowness, and the cost to a calm or a small run were not measured.

A switch that a standby has prepared reads nothing, and its epoch is in the loop 15 to 50 ms after the last has ended. The longest gap between two saves was still 1.3 to 2.3 s, for the reasons [below](#what-was-left-then).

| change | what it did by itself |
| --- | --- |
| the standby | `logistic` went from over 3 to 2.14. |
| A young epoch begins anew without a leaver, once one has been killed before it was relieved. | `rings` first saved after 12.6 s, against 29.5. With no shares evened and no back-off at that switch, and the next row too, it was 6.8 s. |
| A worker that joins takes the home of one that leaves. | A step of the upgrade copies 34 parts of `rings`, against 60. |
| Spilled rows return. | Once the faults were over, `calibrate` ended after 12 s, against 59. A recovery had also been limited to doing without a quarter of its workers, and not half. |
| Shares move with three shards each, and not only with four. | Starved `shuffle`: 1.53, against 1.78 and 1.85. |
| A copied batch is encoded into a buffer of its size. | About a fifth less of the giver's time in a profile. The copy took as long. |
| A stop with notice is forgiven. | Before, the second round of an upgrade left every machine out in turn, and `logistic` ended on 4 of 8. |

## Wrong guesses

- We expected the notice to be enough. But a recovery begins at a kill, just before the next notice, so it uses that notice up, and the next leaver is lost too. A run that has once fallen behind stays behind.
  Hence the rule for young epochs. It cannot be the general one: where notices are long, an epoch should ride them out.
- Doing without half of the workers, rather than wait for a newcomer's replicated tables, made the others spill. Spilled rows turned skipping off, those workers seemed slow, and shares moved five times in vain.
- A worker that exits as soon as it is in no epoch is gone before the next epoch reaches it. A fixed wait did not do either: the simulator found slow hubs. It now goes by the run's record.

## What was left then

- **The first versions of an epoch are dear.** `rings` numbers its groups and sends its fixed columns again: 0.9 s for two versions that later take 0.13 s each. A newcomer to `calibrate` has no boxes, and a worker that gives a split away loses its own.
  To keep those across epochs would not do, as the loop waits for the newcomer. The standby would have to rehearse a version.
- **A copy goes at 0.5 GB/s** even with idle cores, with the giver's core 40% busy. A chunk waits for a thread on both workers. A share of `calibrate` takes 1.2 s, which is about all of the notice here.
- A recovery still waits 0.6 s while a newcomer copies replicated tables, if more than a quarter of the workers are missing or memory is short. Workers that came by a standby lack those that only the work before the loop needs.
- A lost shard still makes every worker scan again. Carried tables are restored at each switch. Cached columns do not outlive a build.
- A starved machine keeps a smaller share, and is not left out, so every exchange still waits for its next waking moment.

## A run that waits for a batch

The policy took the time since an epoch was prepared for the length of its first iteration. A stream that waited for a batch therefore seemed to have long iterations, and took a crashing machine back twice where `test_flapping.py` allows it no epoch.
An epoch that has completed no version and lacks its batch now has no pace, unless a worker leaves.

## Copy or read

**Problem.** On a fleet a standby made `logistic` worse than no standby ([the figures](what-a-version-waits-for.md#a-second-question)). `bench/churn.py --unscaled --mbit 800` shows the same on one host:
a copy took 6.8 s of a notice of 7, the next was too late, and the epoch after it had 6 workers of 8 and read the whole share again. What had arrived was with a newcomer, and a recovery does without newcomers.

**What a share costs.** For 25 million claims of `logistic`, reading takes 3.2 s of any core, and a copy 0.6 s of the giver's core and its link for 500 MB. Every version waits for the giver, and for no newcomer.
So on N machines the loop loses 3.2/(N-1) s if all read, 0.6 s if the giver copies, and nothing if a newcomer reads. From 7 machines on, the copy is the dearest way, however quick the network.

**The rule.** Nobody is asked which way is quicker. The taker has all its splits to read, as in any version 0, and skips those that are in its cache by then. Their owner gives them from the other end.
Both use only the time that the loop leaves idle; the reading for its first 3 s, as a leaver cannot wait for ever. If the leaver is killed first, the next epoch has the standby's workers and layout, and all read what is left.
A planned stop is then a death of which a part has been paid for in idle time.

Three cases only copy, ahead of the loop: shards, which all would have to scan for; splits with under 32 MiB of input in all; and a second standby, in case the source has failed the first.
If reading would need whole tables built again, as after an eviction, the copy gets 2 s alone; and it stays alone if those have more input than the splits.

| option | why not |
| --- | --- |
| Time both ways, and choose | The notice is unknown, and both speeds change with the load. Working from both ends gets their sum. |
| Leave the copied splits out of the standby's work | A later stage of version 0 might read a table that lacks them, and its result be cached. |
| The giver goes ahead of the loop | With a notice of 1.5 s, 6 splits of 21 were left at the kill, against 15. But the loop saved no more versions. |

**Moves for speed** now need a gain of 20%, and it is found by playing the newest 16 versions again with the new shares. Means over a stretch had promised what the next slowest worker of each version then took.
A switch for any other reason leaves the shares as they are. Before, each one also followed the newest noise.

## Rehearsal

**Problem.** With its rows in place, `calibrate` still lost 1.4 s at each switch. The newcomer ran all its rows until it had seen the state move, and then made its passes, and everyone waited for it.

Loop End keeps the newest eight states. A standby's newcomers are shown those, and settle their rows for the last; then once more, as the state has moved on meanwhile. No lane runs, so this serves only stages that read nothing but prepared tables and the state.
It takes the newcomer 0.9 to 1.1 s, beside the loop. Two rules keep the others' boxes:

- A worker that gives one split away loses all its boxes. So where a plan skips rows, a leaver's standby moves the leaver's splits alone.
- A machine that returns in a rolling restart waits for the next leaver, until the wait has cost as much as a switch would. `rings` had paid two switches for each restart, at 0.8 s each.

`calibrate`, 300 iterations on 8 machines, with the day's times and links of 800 Mbit/s, one run each: calm 22.5 s; with restarts 31.4 s before these three, and 27.8 s after. Working on 7 machines of 8 accounts for 25.2 s.
The longest gap between two saves at a switch fell from 0.9 s to 0.4 s, of which 0.3 s is the saver's own pace.

A worker that lacks a replicated table now copies it inside its own version 0, where all had waited 0.25 to 0.5 s for that before any began to read. This was not timed by itself.

**A bug that the simulator found.** A stopping worker asked each of its executors how long to stay. A standby's fence is in no record, so that one said 8 s, and the worker left an epoch that still needed it.

## The first seconds of a wide load

On 400 workers of 50 machines `logistic` prepared for 9 s from cached columns, with 59% of the cores idle. For 3.5 s nothing was scanned at all, and a cold `calibrate` had the same hole.
The 30 splits of `providers` had gone to the first 30 workers by name, which were on four machines. Each of those broadcast 1.28 GB through its one link. Equal workers now take turns machine by machine, so no machine sends more than 160 MB. One host cannot time this.

The other 38 s of the cold load were the store's. One machine, which lost 45 to 69% of its time to its host, had under 5% of it idle throughout. In the last 8 s its part of the store took 44% of its cores, and the median machine's 1%.

## A machine that stays slow

Partly superseded by [what slow machines get](what-slow-machines-get.md).

On the full-size fleet five machines of 50 were two to three times as busy as the median, and stayed so for minutes. That was not so on the fleet where moves had gained nothing.
We chose shares by the first 12 versions of each epoch in its record, and played them on the rest. The figures are the busiest worker of a version, in ms, if time is in proportion to rows.

| | as it was | by each worker's speed | by its machine's | without the slowest five |
| --- | --- | --- | --- | --- |
| `logistic`, two epochs | 406; 366 | 326; 269 | 284; 265 | 363; 285 |
| `calibrate`, warm; cold | 133; 151 | 95; 106 | 93; 103 | 116; 138 |

The 12 versions themselves promised 38 to 60%, and the later ones gave 28 to 32%. So a move must promise 20%, and the workers of a machine now have one speed, unless one is twice as slow as the others.

Time is not in proportion to rows, though. A version of `calibrate` has 17 stages, and all wait for a starved machine at each, however few rows it has. So a machine at 60% or less is **left out**, if the loop's waiting is four times what its work adds to the others'.
The rest still get shares by speed. At most an eighth goes at a time, never the coordinator's machine, and only while the others have room. Nothing measures it while it is out, so it is tried again after 60 s, then 120 s, and so on.

Starved `rings` on 8 machines took 1.73 times its calm run with the stricter rule for shares alone, which made no move, and 1.48 with this one (one run each; 1.56 and 1.62 with the first rule). No fleet has timed it.

## A run that has not saved yet

On the full-size day `rings` over all claims saved nothing in 260 s and ten epochs. On that loaded fleet its first preparation took 44 s, and each recovery 25 to 27 s, as a lost shard makes all scan again. No first version ended within the 10 to 20 s that it then had.
Two rules made that worse, and have changed. Neither change was timed.

- An epoch that had just prepared began a standby for eight more workers, beside its first version. After a fruitless epoch a run now grows only once it has completed a version.
- Two epochs began anew at 12 s of age to do without a leaver, because an earlier leaver had gone after 25 s. That rule now throws away 4 s at most.

**This will not be enough.** A death a minute and a leaver every 8 to 25 s leave no 45 s in a row. The shards need second copies, on disk if need be, so that a loss is a copy and no scan.
The logs do not show why its three standbys for leavers were not ready after 5 to 16 s. One lost a worker. The others may have waited for a donor that was not prepared yet, or behind shorter runs.

## Where it stands

The benchmark of churn on 16 machines that shared 8 cores, on a host with two to three busy threads for each core. Each figure is one run against its own build's calm run, and every digest was the calm run's.
The new builds were only partly optimized, so their calm runs took 1.1 to 1.5 times as long, and their notices with them. That favours them. "Before" is the first standby, in turns with the last column.

| upgrade | aim | before, seed 2 | seed 1, before work moved within a version | seed 2, with `BATON_SHARING=never` | seed 2, with `auto` |
| --- | --- | --- | --- | --- | --- |
| `calibrate` | 1.5 | 2.50 | 1.64 | 2.06 | 2.28 |
| `logistic` | 1.5 | 1.63 | 1.62 | 1.41 | over 3 |
| `rings` | 1.8 | over 3 | 2.14 | 2.01 | over 3 |
| `shuffle` | 1.8 | 1.39 | 1.71 | 1.52 | 1.71 |

Why `auto` is so much worse was not looked into. The whole day took over 3 for `calibrate`, `logistic` and `rings`, and 1.89 for `shuffle`, all with `auto`; and over 3 for `logistic` with `never`.
With the day's own times and slow links, `logistic` took 1.22 on 16 machines, with a pause of 2.3 s where a leaver was killed and an evicted table was built again. On 8 machines its longest pause was 0.5 s. None of this was timed on a fleet.

What stands in the way:

- **Short notices on few machines.** A newcomer reads a third of a share in 1.5 s, so the others fill up, and then only the empty ones may read. On 8 machines `logistic` took 2.57 once, and over 3 three times, the last with 21 s between two saves.
- **A loop with fixed keys learns them again at each switch:** 0.7 to 0.9 s for `rings`, against 0.14 s an iteration. To keep the others' key caches gains nothing while all wait for the newcomer's, and that one needs the exchange to learn.
  So a standby would have to run a whole version, with carried tables, and hand its caches on. Destinations are numbered by rank, and would first have to be numbered by shard.
- **A lost shard makes all scan again,** and carried tables are restored at each switch.
- **The work before the loop is not protected.** The first save came after 4.6 to 7.9 s, against 2.9 to 5.4 s when calm.
- **The day has a starved machine and always a leaver,** and no speeds are measured while there is one.
