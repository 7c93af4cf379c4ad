# A catalog over the years

**Problem.** Every worker read every run's record in each round, and repair looked at every run's files each second. With 10,000 ended runs a
list took 7.7 s, and with 3,000 a restart took 16 times the processor time. 200 idle workers and their catalog took 2.6 cores.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How are the active runs found? | Index keys, which change in the transaction of their record (`cluster/src/index.rs`). | The plan moved an ended run's record to another prefix. Every reader would need two keys, and an ended run becomes active again when a lost file is recomputed. |
| How is a list filtered? | The index by age holds the owner, the name and the ending, so only the records of a page are read. | An index for each filter triples the writes. |
| When does repair look at an ended run? | In a sweep of one run a second, in random order. A change of members makes it hurry through three runs for each member, and so does each run that lacked a copy. | To hurry once round after each change, as at first, made any restart cost every worker all its runs. Only on such a change: a file that rots in silence would never be copied again. |
| What does a start read of the disk? | The names of the runs' folders. Each is listed when it is first needed, or in its turn. | One listing of all files counts as one call to the disk, which is taken to have stalled after 5 s. |
| How does a worker learn of a deletion? | It watches 256 slots, and reads the records of its runs in one that has changed. Its disk keeps what it has seen of them. | A log of deletions must be trimmed, and a worker may be away for any time. |
| How fast does a launcher scrub etcd? | 200 records a second, so a pass over 100,000 runs takes an hour. Clients check each answer anyway. | For a tenth of the time, and at full speed from the start. |
| What does a sink writer read in a round? | The index of the runs with sinks in a database, the records of those that have not ended, and 32 others. | It read all their records, five times a second. |
| Who takes a snapshot of a large catalog? | The mirrors that were asked first. They report each page, and are not replaced while they get on. | Any mirror that had not synced in 0.5 s was replaced, so one after another would have begun to read 440 MB. |
| What does an idle worker ask the catalog? | Nothing often: it watches the active runs, the members and the roll call. | |
| How do two releases work together? | Neighbouring protocol versions talk, and the catalog holds a feature level, raised once every member runs the newer. | Named fields in messages would cost time on every batch. |

## Results

All are from three cores of a host that was busy building, with etcd 3.4.23, the nodes' folders in memory, and Baton's own crates at `opt-level = 1`. The same
work varied by a factor of two from minute to minute. `bench/ageing.py` has three workers, so each holds every run. One turn of each:

| ended runs | none | 3,000 | 100,000 | against none (aim: 2) |
| --- | --- | --- | --- | --- |
| the idle workers, in cores | 0.018 | 0.024 | 0.022 | 1.2 |
| the idle catalog | 0.11 | 0.12 | 0.24 | 2.1 |
| a small run, from `submit` to its end | 87 ms | 87 ms | 75 ms | 0.9 |
| a page of the list | 25 ms | 24 ms | 95 ms | **3.8** |
| one worker's restart: its processor time | 0.07 s | 0.05 s | 0.11 s | 1.5 |
| a restart of every node: the workers' processor time | 0.21 s | 0.22 s | 0.43 s | 2.1 |
| the same: the catalog's | 1.3 s | 2.6 s | 25 s | **20** |
| the same, by the clock, until a run has finished | 2.6 s | 2.9 s | 12 s | **4.8** |

etcd walks all of a range to give one page of it. So a list now reads up to where the same page ended last time, or else the last day's runs, and only then the rest.
In turns with a cluster of about 100 runs, a page of 15 now costs 1.0 to 1.1 times as much with 100,000. So does a page of 100 that reaches past the last day, in 40 to 46 ms (medians of 40).
That one took 177 ms with the day's bound alone, and still does the first time that a worker is asked for it.
With 100,000 runs, an emptied member of etcd voted again after 32 s, and a start in which all three mirrors needed a snapshot took 45 s.

| other work | aim | fc3fce1 | now |
| --- | --- | --- | --- |
| `bench/upkeep.py idle`: 200 workers and their catalog | 0.5 cores | 2.6 | **0.70** (0.66 to 0.73), against 1.01 (0.77 to 1.01) before the steady scrub and the sample. These are three turns each, fully optimized, on 8 cores of another host, beside other benchmarks. |
| `bench/upkeep.py start`: until a run has finished, with the workers on one core and etcd on two | 30 s for 1,000 workers | 400 did not start | 11 and 14 s for 200. Before the members were read by revision: 5 to 13 s in three turns, and over a minute in two, which were not traced. |
| `bench/upkeep.py upgrade`: 8 workers, to a build with the next protocol version, beside four analysts | no run fails | impossible | None of 40 failed or had other rows. The slowest took 8.7 s, and the level was raised. |

**Most of an idle worker's time went in waking up**, 39 times a second for a dozen timers. Its periodic tasks now keep to one beat, the disk's clock stands still without calls, and a large
fleet rests longer between passes of the scrub. In turns on three cores of a busy host, 200 workers and their catalog then took **0.37 cores** (0.35 to 0.38), against 0.45 and 0.46 at 43077cf6.
That host thus met the aim before too; the same ratio would give 0.57 on the other. The changes were not timed one by one. At a load of up to 190, one start of 43077cf6 took 88 s and another
over 90 s, which was not traced.

The two builds of the upgrade differed only in that number, as no message has changed between releases yet.

**What is left.**

- An ended run is eight keys and 5.6 KB in etcd. Each member and its launcher read all of that at a start, so only an archive outside etcd can meet the aim. It was not built:
  each submission would have to ask it whether its id is free, and lists, deletions, backups and the rescue would each need a second way.
  Of a member's 8 s, etcd has 6 and the launcher's check of its files 2, so even without that check a restart would miss the aim by far.
- If more of the mirrors that have the last batch die at once than can be spared, writes wait for another's snapshot.
- A sink writer still asks its database about every run in each round, and `/v1/metrics` reads every run's label.
- A single lost copy is found within as many seconds as its other holders have runs. That is four times as long as before.

**Wrong guesses.**

- A sample that found work was at first followed by just one more. But a file's two holders both repair it, so the work thins out, and the last copies were left to the slow sweep. The story `ended_runs` showed it.
- An ended run's record was never read again. But a run whose head is lost is computed again, and its other holders then kept their garbage for good. Seed 76 showed it.
- The launcher's scrub was suspected of making etcd walk its keys again for every page. It already cut its ranges. The mirrors' snapshots did not, and now do.
