# What a run and an iteration cost without data

**Problem.** On a standing cluster, a run of ten iterations over 10,000 claims took 155 ms, and an iteration of calibrate 2.2 ms. The aims were a third and
0.4 of that. **Both are missed**; [the figures](measurements.md#sharing-a-fleet-and-fixed-costs) are from `bench/fixed-costs`.

## What changed

These were not timed one by one.

- Followers slept for 100 ms when a run had no coordinator yet, and `wait()` looked every 50 ms. Both now learn of the end at once.
- A small run's workers plan while its epoch is claimed, and a run that ends within 25 ms has one checkpoint instead of two.
- A lane without rows is not set up, a single lane compiles its own rules, and a stage's outline is read off the plan once.
- The log's registry kept every span of HTTP/2, though no layer wanted them.

With the first three, a tiny run by HTTP took 0.8 of fc3fce1's time. With the last, and with mirrors and watches in the catalog, it takes 0.7.

## Where the rest goes

The shares are from `perf` on a busy host.

- **A tiny run hardly computes.** Compute threads and the dry run had 9% of the workers' processor time. The rest was the catalog's client, files and
  messages. The run waits for several durable writes in a row, and each file takes five fsyncs, one after another. To reach the aim, a small
  submission and a small checkpoint would have to travel inside the run's record. That was not built.
- **An iteration has a flat profile.** Binding the rules, which change in every version, is a quarter of the compute threads' time: half to
  build their graph, once for each scope, and 40% to parse new predicates. No operator has more than 5%. With three in flight an iteration takes half as long, so about
  half of the time is waiting for the next thread or worker.
- **On 500 workers a tiny run takes 0.2 s more, and we do not know why.** Each of those runs came through a worker without a sandbox or links to the others.

## What did not help

**Letting a version go on on the thread of its last job** (`bench/following.patch`). We expected a chain of stages to wake nobody. In twelve turns of 400 iterations
on a busy host, the best turn took 4.0 ms an iteration with it and 3.9 without, processor time was the same, and threads went to sleep 25 times an iteration
instead of 21. Each stage of this plan begins or ends with a message between the workers, which needs the thread for tasks anyway.

Running short steps on the thread for tasks was dropped on paper: nothing bounds a step, and that thread sends the heartbeats.
