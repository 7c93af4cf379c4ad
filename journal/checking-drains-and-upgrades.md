# Checking drains and upgrades

An independent check of P56 and P114 to P116 in [the list](promises.md), and of all scenes again on ec14a774.

## The problem

No scene drained a worker or upgraded a fleet, and on 400 workers most drains had failed.

| how to know that a drained disk is not needed | verdict |
| --- | --- |
| Compare the runs' rows | Baton computes lost versions again, so a loss would not show. |
| Look at the disks | It believes the engine's own layout. |
| **Finish runs, remove their inputs, empty the drained disks, and read** | Chosen. `test_drain_checker.py` shows that each check can fail. |

`drains`, `upgrade` and `machines` are the new scenes. With `--earlier`, nodes and some clients begin on another release.

## What was found

| history | finding |
| --- | --- |
| A backup's worker is stopped while a run is pinned | **Later drains of that run's holders never ended**, as pinned files were neither removed nor handed over. The first play found it. Mended, with a test. |
| A run on 12 workers of 43077cf6 and 12 newer ones, which plan it differently | One worker was left out every two epochs: 25 epochs, 20 s, and the right rows. A new coordinator now needs 2 epochs. **One of 43077cf6 still needs 25.** |
| 24 workers without caches are killed and started in turn, on 43077cf6 | `calibrate` saved nothing for 39 s. With SIGTERM and its new grace, no wait was over 8 s. Those two plays differ in the signal too. |
| Up to 268 workflows, 160 of them random, over NULLs, NaN, signed zeros and skew; with AVX2; with over 500 recoveries; on fleets of two releases | none: the digests of 43077cf6. A trial with 4 MiB a worker was given up after three had paused, and said why. Only the NULLs were repeated on ec14a774. |
| 48 similar runs, 12 at a time, and a sweep, which share their boxes | none |
| Three brokers that fail in turn | none: three runs had each of 12,599 records once. |
| A power cut, and then ec14a774 on the folders of fc3fce1, and of 43077cf6 | none: 34 runs each, ended, paused or under way, have the right digests. |

## Commit ec14a774

Each scene ran with seed 11, five at a time on 14 cores of a host whose load reached 300, with the nodes' folders in memory. `drains` and `upgrade` began on 43077cf6.
**138 faults and 170,298 operations showed no wrong or lost row, and no run that failed for a fault.** The table has the last play of each.

| scene | faults | operations | next saved version: median, worst |
| --- | --- | --- | --- |
| `drains` | 15 | 14,296 | 0.5 s, 3.5 s |
| `upgrade` | 5 | 35,787 | 0.6 s, 6.0 s |
| `machines` | 8 | 28,307 | 0.5 s, 2.9 s |
| `wide` | 14 | 7,533 | 1.0 s, 8.2 s |
| `power` | 10 | 8,337 | 2.2 s, 4.4 s |
| `stragglers` | 9 | 7,581 | 0.3 s, 3.6 s |
| `experiments` | 10 | 8,025 | 3.3 s, 4.7 s |
| `endless` | 13 | 7,532 | 2.1 s, 4.3 s |
| `secured` | 17 | 8,034 | 4.8 s, 74.6 s, across a standstill of the host |
| `spilling` | 9 | 6,428 | 1.4 s, 13.8 s |
| `s3` | 12 | 21,099 | 1.1 s, 24.5 s |
| `replanning` | 7 | 12,961 | 1.0 s, 3.4 s |
| `slow` | 9 | 4,378 | 0.4 s, 0.5 s |

**The checker failed four scenes at first, each for a time limit.** They were played once more, with the same seed. Three then passed, and **`drains` failed again.**

- The whole host stood still four times, for 41 to 54 s: no node of any cluster logged a line. One standstill made followers in `drains` and `wide` wait 55 s, and held up the making of an outage in `secured`.
  Another made two followers wait 49.6 s in the second play of `drains`, where no other waited over 1.5 s. It was not played a third time. It last passed on 66116af0.
- In `upgrade` a follower seemed to wait 6.8 s for version 1, but the audit log has it asking for version 2 after 0.4 s. The recorder started a thread for each worker before it read the follower's lines,
  and the last began just as the wait ended. It now does both at once. No limit changed, and someone else has checked that.

Of the old bugs' 161 scripts, 153 held, and [the same eight](checking-endless-runs.md#the-bugs-of-ae3bbdf) no longer reach their situation. All 23 cases and 3 histories that fc3fce1 got wrong hold. Its seven cases with services have no script, and were not played.

## The two observations of the last check

- **A follower's 5.2 s for version 1** looks like that error of the recorder. **Its 10.7 s is still not traced.** With the same seed on a quieter host the longest wait was 1.0 s, and in eight staged cuts of that kind 1.4 s.
- **The save after 41 s** was of a run that its statuses show in the queue for memory, of which that scene has 4 MiB, and then in the next outage of 22 s. With the same seed it took 1.7 s.

## The assertions, as one list

Of fc3fce1's 1,789 lines that assert something in test files, 86 have changed or gone. Unit tests inside source files are not counted. Each line was set beside its nearest successor, and the doubtful ones in Python were read in place.

| what changed | verdict |
| --- | --- |
| Names and signatures; a wait for the situation | As strict. |
| Tests of check-ins, of notes on disks, of submissions in pieces and of two machines on one store are gone | So are those mechanisms. The last is a weaker promise: a stream over a plain folder needs most reference machines. |
| A stream whose fixed input has changed pauses, where it failed | Another promise, with its own test. A run without a stream must still fail. |
| The scheduler's orders and widths | They follow [another policy](one-queue.md), so their strictness cannot be compared. |

Since 43077cf6, one bound on requests is tighter, and a test that demanded the end of a link to a live peer is now two. The test of a giant among small runs now has endless ones, as short ones no longer keep it waiting; a new test covers those.
