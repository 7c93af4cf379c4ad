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

## Where the rest goes

- **Nine calls of the catalog still follow each other.** To have fewer, a run would have to be admitted and claimed in the write that creates it.
- **Many of these runs come through a worker that has had none.** Its sandbox takes 9 ms to start. More than half of the machines must confirm a folder, and in a local cluster each worker is
  a machine: with 150 of them, 75 new connections took 19 ms. That explains only part of the 0.2 s more on 500, where we have no timeline. A client that kept to a few workers
  would find them warm, but one analyst's many runs would then crowd those.
- The command takes about 9 ms to start, with 1,300 page faults.
- **An iteration has a flat profile.** The thread for tasks has half of the processor time. With three in flight an iteration takes half as long, so about
  half of the time is waiting for the next thread or worker. A tiny run could do without its second worker, but then nobody would take it over at once.

## What did not help, and wrong guesses

**We had blamed the five fsyncs of each file.** On this disk they take 0.45 ms together, and the two of unchanged folders 0.02 ms each. They stay.

**Parsing rules was 4% of an iteration's processor time**, and without it an iteration is no shorter.

**Letting a version go on on the thread of its last job** (`bench/following.patch`). We expected a chain of stages to wake nobody. In twelve turns of 400 iterations
on a busy host, the best turn took 4.0 ms an iteration with it and 3.9 without, processor time was the same, and threads went to sleep 25 times an iteration
instead of 21. Each stage of this plan begins or ends with a message between the workers, which needs the thread for tasks anyway.

Running short steps on the thread for tasks was dropped on paper: nothing bounds a step, and that thread sends the heartbeats.
