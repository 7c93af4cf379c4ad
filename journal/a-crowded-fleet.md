# A fleet that 120 analysts share

This entry continues [admission.md](admission.md). Its benchmark is a closed loop: each of 120 simulated analysts
submits a workflow, waits for it, thinks, and submits the next. Most runs are small and a few are very large. The aim is
a high throughput, and a short wait for the small runs.

**Problem.** In the closed loop, a small run's 99th percentile was 5.3 and 5.7 times its time alone, large runs waited three
minutes, and 58 machines did 8,000 workflows an hour. We had guessed at the threads that move bytes
([admission.md](admission.md)). This time each machine's processor time was sampled, and the slowest runs were explained.

## What was found

- **Worker groups were too wide.** calibrate on 5 million claims took 3.0 s on 2 machines, 2.05 on 4, 2.2 on 7 and 2.6 on its 14
  (warm, once each). So it took six times the machine time that it needed.
- **Machines of one kind differ by up to 3 times.** One loop of Python took 0.61 to 1.96 ms. In a worker group of 22, the slowest
  was busy for 62 s, the median for 17 and the least for 9. A few such machines came up again and again in the small runs' tail.
- **Slots ran out after 30 s.** So nine runs over all the data went at once, and all ended together.
- **Some small runs stood still for 1.3 to 2 s**, before they were accepted or after their last version, just as a cold run
  ended its shuffle. We take it that their jobs were behind one that does not give way. That job was not identified.
- **Following a run was dear.** Each `baton run` had its worker call the whole fleet, twice, only to learn addresses. A queued
  run's follower read the catalog ten times a second. etcd's busiest member was at 91%, and the scheduler at 90%.

## What was done

- **Lean placements** (8ee10cd). In a crowded fleet a run gets a sixth of its width: 2 machines for 5 million claims, and 19 for 200
  million. Narrower worker groups at all times were the other way, but alone the largest runs would then take longer (not measured).
- **Express workers** are in no lean placement. A wide run stands still whenever a small one has any of its machines, so keeping
  them apart serves both. A share that follows the load was dropped on paper: each change would make the large placements cold.
- **Each worker times a small sort, and tells the scheduler** (5bcf9b4). A small run gets the workers that are quickest for it, and
  the quicker one coordinates. Learning speeds from the runs was the other way, but says nothing of a worker that has none.
- **Shards move among other runs** (adfd1b8), as pace now counts only a job's time on a thread.
- **A run that will soon end keeps its slot** (5bcf9b4).
- **A small run's job begins beside a large one's** (498e27f), which stops at its next chance.
- **A small run waits 0.4 s for a silent worker** before it takes another (eefc526), and never for a new scheduler to hear from everyone.

## The loops

58 one-core machines, `bench/analysts loop --think 5`, once each. The rows come from three fleets, which differ in speed, and the
engine got faster meanwhile; from loop-4 on, its loop skips most rows of calibrate. So no row shows one change alone. Most
workflows are small, so the rate an hour also depends on how long the queue takes to drain.

| | what is new | submitting for | an hour | small, times alone: median, 99th | large: median, worst | all the data |
| --- | --- | --- | --- | --- | --- | --- |
| loop-1, loop-2 | | 160 s | 8,840, 7,836 | 1.7, 5.3 and 5.7 | 177, 259 s | 276, 319 s |
| try-1 | lean placements, one in four express, pace; two deaths | 100 s | 12,039 | 1.7, 4.8 | 33, 100 s | 255, 306 s |
| try-2 | speeds, slots, the catalog; cold, no deaths | 100 s | 16,671 | 1.4, 5.0 | 27, 122 s | 141, 167 s |
| loop-3 | brief jobs, 0.4 s | 160 s | 14,669 | 1.8, 4.8 | 40, 96 s | 203, 303 s |
| loop-4 | one in three express, the scheduler among them | 160 s | 20,748 | 1.4, 3.2 | 57, 130 s | 125, 228 s |
| loop-6 | the same, cold; the scheduler dies too | 160 s | 26,401 | 1.4, 3.5 | 31, 86 s | 62, 131 s |

Of loop-1, the large runs' figure is the 99th percentile and not the worst.

**What we got wrong.**

- Choosing fast machines helps the runs alone too: 0.47 s for 0.60 at the median, though on another fleet. So in loop-3 the
  tail fell from 3.8 s to 2.7 s, and its ratio did not move.
- One in four express was too few: in the first 20 s, up to five small runs shared one fast machine.
- The scheduler was in a lean placement, and at 100%. Every run waited for it, and its placement most of all.
- Each new epoch forgot that its run would soon end. One run lost its slot, and was widened to 57 workers at version 98 of 100.
- A placement may be empty, when the scheduler knows of no available worker, and the logarithm of its size stopped the scheduler (f3153df).

**Left.**

- Without thinking time the 99th percentile is 8.1 times. At first 102 small runs are on 58 machines together, and 106 of
  the 110 that took over 5 times began in the first 20 s. The worst, at 17 times, had three epochs; we do not know why.
- Express workers idle while only large runs are left: a third of the fleet.
- Large runs still wait, since 120 analysts ask for more than the fleet can do. Letting them pass the largest runs for good
  would only move the wait there, so after 30 s each holds its place. That was reasoned, not measured.
- A death makes a lean placement prepare again, and the next run on it too, as its shards are laid out by the workers' names.
- An idle worker with the files of 70 finished runs uses about 7% of its machine, we think to check their copies.
- No real-process test in CI has a crowded fleet of 16 workers or more.
