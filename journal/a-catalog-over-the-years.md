# A catalog over the years

**Problem.** Every worker read every run's record in each round, and repair looked at every run's files each second. With 10,000 ended runs a
list took 7.7 s, and with 3,000 a restart took 16 times the processor time. 200 idle workers and their catalog took 2.6 cores.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How are the active runs found? | Index keys, which change in the transaction of their record (`cluster/src/index.rs`). | The plan moved an ended run's record to another prefix. Every reader would need two keys, and an ended run becomes active again when a lost file is recomputed. |
| How is a list filtered? | The index by age holds the owner, the name and the ending, so only the records of a page are read. | An index for each filter triples the writes. |
| When does repair look at an ended run? | In a slow sweep, which hurries once round when the members change or a copy is found lacking. | Only on a change of members: a file that rots in silence would never be copied again. |
| How does a worker learn of a deletion? | It watches 256 slots, and asks about its runs in one that has changed. | A log of deletions must be trimmed, and a worker may be away for any time. |
| What does an idle worker ask the catalog? | Nothing often: it watches the active runs, the members and the roll call. | |
| How do two releases work together? | Neighbouring protocol versions talk, and the catalog holds a feature level, raised once every member runs the newer. | Named fields in messages would cost time on every batch. |

## Results

One run of each, on four cores that also ran tests, with etcd 3.4.23, and with Baton's own crates at `opt-level = 1`. So times by the clock
are too long, and processor times are the better guide. "Before" was measured on another day, with a fully optimized build.

| work | target | before | now |
| --- | --- | --- | --- |
| `bench/upkeep.py idle`: 200 workers and their catalog | 0.5 cores | 2.6 | **0.77**, of which the workers take 0.51 |
| `bench/upkeep.py start`: until a run has finished, with the workers on two cores and etcd on two | 30 s for 1,000 workers | 400 did not start | 9.5 s for 200. More were not tried. |
| Ten workers, with 3,000 ended runs against none: a list | 2 times | | 1.0 (47 against 45 ms) |
| the same: processor time of one worker's restart | 2 times | | 1.5 (0.09 against 0.06 s) |
| the same: an idle worker | 2 times | | **2.3** (1.4% of a core against 0.6%) |
| the same: a submission | 2 times | | **3.0** (232 against 77 ms), by the clock, and 1.1 once they are deleted |
| the same: processor time of a restart of every node | 2 times | 16 | **5.7** (12.1 against 2.1 s) |
| `bench/upkeep.py upgrade`: 8 workers, to a build with the next protocol version, beside four analysts | no run fails | impossible | None of 40 failed or had other rows. The slowest took 8.7 s, and the level was raised. |

100,000 ended runs were not tried. The two builds of the upgrade differed only in that number, as no message has changed between releases yet.

**What is left.** With 1,500 runs a restart of every node took 5.0 and 5.6 s of processor time, where the first start took 1.8 s. The workers had
hardly any part in the difference: each etcd took 0.4 to 1.2 s more, and each launcher 0.2 s. Both read etcd's log, of up to 128 MB, and its
whole database. To be rid of the latter, ended runs would have to leave etcd. An idle worker still wakes about 26 times a second, for its timers
and its look at the disk.

**A wrong guess.** The launcher's scrub was suspected of making etcd walk its keys again for every page. It already cuts its ranges.
