# What a run and an iteration cost without data

**Problem.** On a standing cluster, a run of ten iterations over 10,000 claims took 155 ms, and an iteration of calibrate 2.2 ms. The aims were a third and
0.4 of that. **Both are missed**; [the figures](measurements.md#sharing-a-fleet-and-fixed-costs) are from `bench/fixed-costs`.

## The first changes

These were not timed one by one. Together they brought a tiny run to 0.7 of fc3fce1's time.

- Followers slept for 100 ms when a run had no coordinator yet, and `wait()` looked every 50 ms. Both now learn of the end at once.
- A small run's workers plan while its epoch is claimed, and a run that ends soon has one checkpoint instead of two.
- A lane without rows is not set up, a single lane compiles its own rules, and a stage's outline is read off the plan once.
- The log's registry kept every span of HTTP/2, though no layer wanted them.

## A tiny run's timeline

We then logged every call, job and write of one run of the filter, by HTTP. It had 10 workers on 4 busy cores, and their folders in memory. The catalog's
calls took about 2 ms each, as a second member confirms every answer.

| step | ms | calls of the catalog in a row |
| --- | --- | --- |
| list and confirm the input, dry run, pin | 14 | 1 |
| create the record | 4 | 2 |
| from the offer to the claim | 14 | 5 |
| prepare, and ten iterations | 7 | |
| write the checkpoint, and commit it | 3 | 1 |
| confirm that on the mirrors | 6 | 2 |
| answer the client twice | 7 | 1 |

The first of these changes came of that. The run already had the others.

- **The offer brings the record and the submission.** The coordinator had read both, and its claim then came just after the record had left the stage, so it was written twice.
  The swap still decides, and an entry of another term is not used.
- **The scheduler says where a submission would go**, and those workers compile during the dry run. Compiling and planning calibrate take 14 ms or more, and had
  begun only after admission. To guess from the ring of workers alone needs no call, but is wrong whenever the fleet is busy, which is when the waste matters.
- The dry run makes its largest plan beside the ranges, and not after them. A run's first checkpoint waits up to 50 ms for its end. A follower asks for `show` at once.
- A worker asks the same machines to confirm each folder. Three inputs had each drawn another half of the fleet.
- Rules are [prepared](prepared-predicates.md).

| ms, by `baton run` unless it says otherwise | before | after |
| --- | --- | --- |
| the filter, 10 workers | 112 (101 to 123) | 100 (95 to 103) |
| by HTTP | 82 (71 to 84) | 75 (71 to 76) |
| calibrate, 10 workers | 154 (148 to 163) | 122 (122 to 124) |
| by HTTP | 133 (130 to 137) | 104 (104 to 117) |
| the filter, 500 workers | 346 (342 to 389) | 312 (307 to 361) |
| calibrate, 500 workers | 452 (449 to 479) | 369 (365 to 405) |
| an iteration, 1 in flight | 1.86 (1.85 to 2.08) | 1.91 (1.80 to 1.94) |
| 3 in flight | 0.90 (0.90 to 1.01) | 0.86 (0.85 to 0.92) |

These are medians and ranges of three turns on an idle 32-core machine with etcd 3.6, by `bench/fixed-costs --turns 12 --long-turns 2` and `--workers 500 --turns 4 --long-turns 0`.
Before is 03a1d923, and both builds gave the same digests. Only the ranges of calibrate's runs are apart. The changes were not timed one by one.

## What grows with the fleet

A second round of such timelines, on up to 500 workers, led to these changes. In a local cluster each worker is a machine.

- **A batch of the mirrors cost its leader the cube of the machines.** After each reply it looked for every mirror among those that it had not asked: 3.5 million comparisons
  with 500 machines. It now goes through the roster again only after a failure. And each worker of each epoch no longer rebuilds its list of members.
- **A short run takes two batches, and not three.** Its claim waits up to 50 ms for its end, and its only commit does not wait for the claim. A client that asks still has the claim confirmed first.
- **Two members of etcd read single keys side by side.** The second's answer counts only if it has the same revisions and at least as many writes; otherwise it is asked as before.
  Such a read took 1.7 to 2.3 ms, and that of the staged range 2.6 to 3.1. Ranges stay as they were, as a large answer might come twice.
- **A node grows its table of open files before it has threads.** Linux doubles that table at the 64th file, the 128th and so on, and with threads it then waits for every processor.
  In a small program that took 17 to 36 ms each time. A worker's thread for tasks stood still so long, also when it joined its first wide run.

These are the median runs of 20, by `baton run` through a random worker, on an idle 32-core machine with etcd 3.6 and one disk. They have all changes but the last.

| ms | 10 workers | 500 | 500, with 3 reference machines |
| --- | --- | --- | --- |
| the command starts | 12 | 11 | 13 |
| a sandbox starts, and parses the workflow | 9 | 9 | 11 |
| most reference machines confirm the folder | 4 | **163** | 4 |
| dry run, pin, and create the record | 11 | 16 | 14 |
| claim, and ten iterations | 15 | 20 | 25 |
| write the checkpoint, and commit it | 11 | 18 | 13 |
| confirm that, on 4 or 28 mirrors | 12 | 26 | 20 |
| the client writes its files | 9 | 17 | 9 |
| in all | 83 | 280 | 110 |

The next table has all four changes, and [the first round's method](#a-tiny-runs-timeline). Before is 43077cf6 and after is c1fbce35, which has other work too, such as the scheduler's.
The digests were equal. **The changes were not timed one by one.**

| ms, by `baton run` unless it says otherwise | before | after | aim |
| --- | --- | --- | --- |
| the filter, 10 workers | 100 (100 to 136) | **83** (79 to 93) | 53 |
| by HTTP | 71 (63 to 76) | 57 (57 to 60) | |
| calibrate, 10 workers | 122 (121 to 133) | 114 (104 to 119) | |
| the filter, 500 workers | 331 (322 to 446) | **150** (134 to 160) | 127 |
| by HTTP | 319 (304 to 386) | 130 (128 to 130) | |
| calibrate, 500 workers | 410 (403 to 523) | 181 (172 to 198) | |
| an iteration, 1 in flight | 1.78 (1.66 to 2.81) | **1.64** (1.62 to 1.77) | 0.84 |
| 3 in flight | 0.82 (0.80 to 1.04) | 0.86 (0.80 to 0.92) | |

An iteration has not changed beyond the noise.

## Where the rest goes

- **On 500 machines the largest part is probably still the vote on the folder**, for which a worker that has had no submission dials 250 others. A bucket or a table with a log needs none.
  To ask fewer would weaken [a promise](who-lists.md). To pass the vote to a worker that has those connections needs a new message, and was not built.
  To make the dry run beside it would gain 5 ms here.
- **Four writes of the catalog follow each other**, with two rounds of syncs on workers. To have fewer, a run would have to be admitted and claimed in the write that creates it.
- **The command and a sandbox take about 9 ms each to start**, much of it to relocate the program. A program at a fixed address would spare that, but is easier to attack.
- A mirror could write its head in place, and save a sync. That would make a torn head a usual event, for a gain of perhaps 3 ms.
- **An iteration has a flat profile.** The thread for tasks has half of the processor time. With three in flight an iteration takes half as long, so about
  half of the time is waiting for the next thread or worker. A tiny run could do without its second worker, but then nobody would take it over at once.
  In a later profile no function had 2% of the samples, and the compute threads alone had about as much time as the aim allows in all.

## What did not help, and wrong guesses

**We had blamed the five fsyncs of each file.** On this disk they take 0.45 ms together, and the two of unchanged folders 0.02 ms each. They stay.

**Parsing rules was 4% of an iteration's processor time**, and without it an iteration is no shorter.

**Letting a version go on on the thread of its last job** (`bench/following.patch`). We expected a chain of stages to wake nobody. In twelve turns of 400 iterations
on a busy host, the best turn took 4.0 ms an iteration with it and 3.9 without, processor time was the same, and threads went to sleep 25 times an iteration
instead of 21. Each stage of this plan begins or ends with a message between the workers, which needs the thread for tasks anyway.

Running short steps on the thread for tasks was dropped on paper: nothing bounds a step, and that thread sends the heartbeats.
