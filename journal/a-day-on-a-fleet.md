# A day on a fleet

## The questions

One host cannot answer these, because its workers share a few cores, one page cache and a loopback device. They were written down before any machine was borrowed.

1. Do the day's scripts work across machines, with a store that is spread over them? Six machines of 8 cores answer that, and have enough workers for the grid.
2. What have narrow ways, mirrors and manifests done to a run over 10 billion claims on 400 workers, against fc3fce1? Where does the rest of its time go?
3. Does each size's slowest 1% stay within three times its time alone, when the network and the store are shared too?
4. Does a catalog on 4 cores survive the start of 400 and of 1,000 workers, and a real loss of power?
5. Does a cold giant slow small runs through what it asks of the store and the network, so that a narrower window would spare them? Three machines answer that.
6. What is left of the day's tail, once the queue is mended?

The others are about 400 workers with a core each, so they need 50 such machines.

## The fleets

A, B and C each had 50 virtual machines of 8 cores and 32 GiB, with 400 one-thread workers of 3 GiB. Their traffic goes through tunnels that use those cores, and their
processors differ by up to two times, so compare only within a fleet. **Every figure is one run.** [All are kept](../bench/results/fifty-machines).
The 10 billion claims were a Delta table of 2,000 days, without `notes`, in a SeaweedFS on the same machines and cores. The day's deaths kill Baton's processes and spare
the store. The disks had little more than the cache's reserve free, so little was cached on them. At this size answers are compared with a calm run's digest. On one host,
a day of 300 runs over 2 million claims had 255 checked by the oracle, and none wrong or unfinished. That host was too busy for its times to count.

## Single runs

| `calibrate` on 10 billion synthetic claims, unless it says otherwise | fleet | measured | aim | met? |
| --- | --- | --- | --- | --- |
| cold, before and after fc3fce1's 52.5 s | B | 31.8, 32.5 s: 0.61 | 0.5 | no |
| warm, before and after fc3fce1's 17.4 s | B | 16.4; 12.9, 10.9 s: 0.63 to 0.95 | 0.35 | no |
| cold; warm | A | 25.2, 29.3 s; 8.5, 10.1 s | | |
| an iteration of `logistic`, before and after fc3fce1's 1.04 s | B | 0.79, 0.49 s (0.43 s on A) | 0.3 of it | no |
| 3 billion claims, cold, on 100, 200 and 400 workers | B | 29.9, 18.6, 17.9 s: 1.6 and 1.04 times | 1.7 | no |
| the same again, only partly cached | B | 16.3, 14.4, 9.3 s | | |
| between two saves, if the coordinator's machine is killed; cut off | B | 5.2 s; 6.2 s | 2 s; 4 s | no |
| from S3, cold | A | 32.8 s, against a download of 13.0 s on the median machine and 26.7 s on the slowest | 1.3 times | only against the slowest |
| from S3, after an append | A | 8.1 s, against 7.0 s warm | 1.25 times | yes |
| loss of power everywhere, two stay dead, etcd on 4 cores | A | answers after 8 s, saves after 29 s, with 328 of the 384 workers | 30 s | narrowly |
| 1,000 workers, and a machine is killed | B | up in 16 s; 71.8 s | the same digest | yes |

Runs on one seed had one digest, fc3fce1's too. The exception is the cut, whose longer run has no calm twin: that reached its limit of 50 s. The download is 208 GB,
so 16 GB/s at the median and 7.8 at the slowest. One machine's share had not ended after 100 s, and is left out; we do not know why. All this was measured before loops
were kept in registers. fc3fce1 had etcd 3.4, and the others 3.6.

A wide loop goes at its slowest machine's pace. In the warm run of 10.9 s, the slowest worker was busy for 6.5 s and the median for 2.3 s, and no rows moved.

## The day

Times are against the same job alone: the median, and the 99th percentile. The aims for the latter are 3, 3 and 6, and **all are missed by far**. No answer was wrong.

| | small | medium | all claims | not ended | epochs lost to drains and the like; to a silent worker | offered; busy | runs an hour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 machines, 151 runs, before any change | 1.8, 35 | 2.5, 27 | 2.0, 2.9 | 0 | 28; 0 | 31%; 27% | 2,258 |
| A, with changes 1 to 4 | 3.7, 22 | 8.3, never | never | 25 in 100 s | 443; 85 | 159%; 35% | 7,800 |
| C, with all | 2.4, 67 | 4.2, 51 | 4.8, never | 4 in 300 s | 62; 0 | 73%; 33% | 5,788 |

A was stopped after 450 s, with its last run still queued. C was not played again at 70%, for which analysts would think 31.6 s in place of 30.

| | what was seen | change | what it gains alone |
| --- | --- | --- | --- |
| 1 | Drains waited 30 s for a run of 46 workers. Of over 30 futures, `try_join_all` reports errors only in order, and heartbeats never end. | They are awaited in any order. | A test shows the drain. |
| 2 | A run's workers were drawn from all machines, so each death hit most runs. | Placements and stand-ins go machine by machine. | Not timed. 14 workers are on at most 4 machines, and 110 on 16. |
| 3 | Small runs took 4 to 8 times as long beside a cold giant. The window for S3 was first come, first served, and a waiting job kept its thread. | Readers that have asked for little go first, for up to 4 s. A wait frees the thread. | Not timed. A test's run now goes on beside a silent store. |
| 4 | Each drain ended every epoch at once. With a grace of 5 s, one medium run still had 15 epochs. | The grace is now 4 s and 0.2 s a worker, up to 25 s. | With 5 and the stand-ins of 2: 48 runs restarted, against 138. |
| 5 | After the append `calibrate` shuffled all claims: a filter that pruned no partition was kept, and taken to drop rows. Medium runs expected 5 million rows of 200, by the whole table's keys. | Such a filter is dropped, and keys are guessed from the files that are left. | Alone: 125 s became 26 s, and warm 74 s became 10.7 s. |
| 6 | With full memory, single workers went silent for 2 to 60 s. | Spilled bytes are freed off the network's thread, and eviction looks at fewer entries. | Both are guesses, as no stall was caught in the act. 5 also removed much spilling. |

**What is left, worst first.**

- **Small runs waited up to 88 s in the queue**, from the upgrade's end until a giant was cancelled. That is C's tail, and it is worse than A's. Two giants with different
  tables were admitted at once, on as few as 240 workers. We take it that their reservations left no room, as a running run is counted whether it fits or not. It has no test yet.
- **Giants hardly move during the upgrade.** One stayed at version 57 for over a minute. A machine drains every 2 s by the clock, so the longer grace has more of them away at once.
- **A cold giant slows everything**, as the store and the tunnels take the same cores. While the first one loaded, small runs took 4.9 times as long at the median.
  In the calm 40 s before the upgrade they took 1.3 times, and at worst 3.7.
- Three epochs, and eight on A, ended because a file of the cache could not be read back. That was not traced.

**The benchmark was changed once.** The catalog's members were on the first three machines, so the upgrade restarted two at a time, and on 6 machines closed the catalog for 28 s.
They are now a third of the fleet apart.
