# A day on a fleet

## The questions

One host cannot answer these, because its workers share a few cores, one page cache and a loopback device. They were written down before any machine was borrowed.

1. Do the day's scripts work across machines, with a store that is spread over them? Six machines of 8 cores answer that, and have enough workers for the grid.
2. What have narrow ways, mirrors and manifests done to a run over 10 billion claims on 400 workers, against fc3fce1? Where does the rest of its time go?
3. Does each size's slowest 1% stay within three times its time alone, when the network and the store are shared too?
4. Does a catalog on 4 cores survive the start of 400 and of 1,000 workers, and a real loss of power?
5. Does a cold giant slow small runs through what it asks of the store and the network, so that a narrower window would spare them? Three machines answer that.
6. What is left of the day's tail, once the queue is mended?
7. Why is even the median small run several times slower than alone, while workers are a third busy? On one host every worker shares its core, so that cannot be told from a queue. Eight machines answer that.
8. What is left of the tail once drains, admission and clients are mended, under the manual's upgrade and under a hasty one?

The others are about 400 workers with a core each, so they need 50 such machines.

## The fleets

A, B, C and D each had 50 virtual machines of 8 cores and 32 GiB, with 400 one-thread workers of 3 GiB. Their traffic goes through tunnels that use those cores, and their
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

**The benchmark was changed once.** The catalog's members were on the first three machines, so the upgrade restarted two at a time, and on 6 machines closed the catalog for 28 s.
They are now a third of the fleet apart.

**Its upgrade is not the manual's,** which restarts one machine at a time. Here a machine begins to drain every 2 s, whether or not the last is back, so on C up to 160 workers
were away at once. We kept that, so that the days can be compared.

## What C showed

Each change has a unit test. Those of 7 to 10 failed before it, and those of 11 and 12 test only the new rule. That these were the fleet's causes is inferred from its logs. **None was timed alone.**

| | what was seen | cause | change |
| --- | --- | --- | --- |
| 7 | Two giants with different tables ran at once, although the scheduler was alive. | The next in line read the catalog only after a silence, and impatient small runs call it all the time. So it would admit a giant that strayed to it. | It also reads it for a run that has waited elsewhere. A large run that was let in without room goes back while it first prepares. |
| 8 | Small runs waited for up to 100 s. | Large runs could count for more than a whole worker. One that had passed a waiting giant also used up the room for passing. | Against a small run they count for three quarters at most, and not as having passed. |
| 9 | A giant waited beside another with the same tables. | Tables counted once only on the very same workers, and one machine had returned. | They are shared worker by worker. That is too kind to sharded tables, which differ with the number of workers. |
| 10 | A giant yielded at version 69 of 100, and small runs yielded to no avail. | A turn took no account of the work that was left. | A run that is nearly done gets three turns. |
| 11 | Three epochs, and eight on A, ended with a damaged cache. | A worker promised its files to the coordinator, and pinned only what was in memory. A nearly full disk evicted them before they were read. | They are held until then. |
| 12 | A giant took about 10 s to recover from a death. | The empty worker that stood in was given half of its splits outright. | That half is now of the mean, and others take the rest. |

We did not send back a run that is crowded by deaths. A coordinator may leave out workers that the scheduler counts on, so it would be admitted and sent back without end.

**A cold giant slows small runs on three machines too.** With the same share for each worker, a small run of about 1.5 s took 8.0 and 7.2 s while the giant loaded, and 1.6 to 2.8 s later.
With one request at a time from each worker, two in a row took 4.7 and 5.3 s, and the giant 29.7 s in place of 24.0 and 25.5. So the window is no cure, and it stays.

## The day again

D played it with changes 7 to 12, and 33 s of thinking, which offers about 68%. **Every aim was missed again, and the medians were worse.** Its machines were worse too:
in the first five minutes their hosts took 13% of the processor time, against 6% on C, and over a fifth on 12 machines, against 3. Alone, a medium run took 7.8 s, against 4.8.
So D cannot say whether the changes help or harm.

**The clients' record was lost,** because we returned the machines before the last analyst had stopped thinking. So **no answer of this day was checked.** The times below are from the workers' logs,
from the request until the run has finished. For the runs alone, the medians of those are within 0.2 s of the clients'.

| | small | medium | all claims |
| --- | --- | --- | --- |
| against the time alone: the median; the 99th percentile | 4.7; 65 | 5.1; 64 | never |
| not ended | 0 | 1 in 300 s | 5 in 300 s, and 4 that we cut short after 165 to 233 s |
| from acceptance to the first epoch, 99th percentile (C's) | 12.5 s (98.5) | 157 s (191) | |

No epoch ended with a damaged cache, and giants with different tables never ran together. **What is left, worst first:**

- **Drains failed, so the upgrade was a series of deaths.** Of 400 requests, 324 timed out and 16 found no quorum. The likely cause is mended
  [below](#many-drains-at-once). The nine slowest small runs all began then, and had 7 to 10 epochs.
- **A giant cannot outrun such an upgrade.** An empty worker needs 25 s for its share, and hardly an epoch lasts longer. The first giant had 27 epochs and saved nothing.
- **Clients add to an overload.** One whose answer is slow asks ever more workers for their role in the run, up to all 400. That made 900,000 requests, and 8,000 a second at the peak.
- **Medium runs still queue for minutes** beside a giant, once they are slow enough to fill the memory that it leaves. A giant then waits for them.
- Four giants with the same tables ran at once, and the first gained 10 versions in a minute while the fleet was half idle. Change 9 may have a part in that.
- Even after the 300th second, small runs took 3.4 times as long at the median, and 11 times at the 99th percentile.

## Many drains at once

So that two drains could not each count on the other's machine, all were listed in one entry of the catalog. Each request had to win that entry, and read all members
for each try, so the tries grew as the square of the requests. That list dates from when the catalog could compare only one key.

| option | verdict |
| --- | --- |
| Back off between tries | Not built. The requests still pass one by one. |
| **Mark the member on the condition that two entries that stay are unchanged** | The two are drawn at random, so requests seldom meet. The list goes, and so does the calling off of a request that had died between its two writes. |

On one host, 160 workers on 20 labels shared four cores, and 80 were asked to drain at once. In three turns the slowest request took 4.3, 6.4 and 3.8 s before, and 0.96, 1.4 and 0.71 s after.
None failed either way, so **the fleet's failures were not reproduced, and no hasty day has been played at that size since.** The story `all_drain` checks that two of twelve machines stay.

## Why the median was slow

E and G had eight machines, 30 analysts and 200 runs, which offered 40%. F and H had 50, and 1,000 runs. After E each node had a session of its own. That favours Baton,
since Linux had weighed all of a machine's workers as one process of the store. Cells are the median and the 99th percentile, against the time alone. No answer was wrong.

| fleet | commit | upgrade | small | medium | all claims |
| --- | --- | --- | --- | --- | --- |
| E | 43077cf6 | restart | 2.6, 11 | 4.9, 24 | 3.1, 12 |
| E | 43077cf6 | hasty | 2.5, 14 | 4.3, 24 | 3.2, 14 |
| G | f86c8a32 | hasty | 1.9, 6.8 | 2.7, 8.4 | 3.4, 13 |
| F | 444be217 | restart, of 42 machines | 1.2, 4.5 | 1.9, 5.8 | 2 of 10 ended |
| H | 7f68559c | restart, of 18 machines | 3.5, 38 | 6.8, never | none ended |

F's times alone and digests are an earlier fleet's; H's calm runs gave the same 62 digests. F was stopped after 424 s, with one run given up after 300 s and seven still open.
H was stopped after 568 s, with five given up and seven open. On H that patience is less than six times `logistic`'s 61 to 74 s alone.

On E, small runs were slow while a giant loaded, and each drain or death made it load again. The mends were not timed apart. They are in [pacing S3](pacing-s3.md#short-runs-beside-a-large-read),
[small runs beside giants](small-beside-giants.md) and [churn](churn.md), and these two:

- **The disk cache had 2 GB for eight workers.** The file system claims 252 GB, of which 21 are used and 23 free, so the reserve was its full 16 GiB. Withheld blocks no longer count.
- **On F, epochs ended because a live worker was "gone",** seconds after its restart. A worker that learned of the new life hung up its idle link, which already led to the new process.
  A link that is held is now dialled again instead. The cause is inferred from the logs and the code.

F's single runs are [kept](../bench/results/fifty-machines/fleet-f.jsonl). fc3fce1 was not run there, so they settle no ratio. After a freeze, 2.3 of the 4.6 s passed before a new epoch began.

## What is left

- **H was the last build's only day, and it went badly.** Seven machines lost 33 to 61% of their processor time to their hosts, against at most 26% on F. They were party to 95% of the 17,663 connections that
  stuck or were given up. The store has one copy of each file, on those machines too, and its timeouts ended 184 of the 281 epochs that were lost. H can neither show nor rule out that the changes after F help.
- Baton makes such a store worse. A read that times out ends the epoch of all 400 workers, and starved machines are taken back and lost again.
- On F the upgrade took a machine every 8 s, and a giant needed 4 to 9 s to save again. One had 22 epochs for 26 versions, and the others queued behind it.
- Nine of F's ten slowest small runs met the one cold giant's load. Their submission alone took up to 3.5 s.
- Timing the jobs alone takes 13 minutes of a fleet, which is more than the day. Writing the table takes two.
