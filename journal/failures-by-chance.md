# Failures by chance

The gate kept failing on code on which it had passed, and each time in another test. With 3,800 tests, about one run in three was red.
Mending each failure as it came could not end that, as one run shows only one of them.

| option | verdict |
| --- | --- |
| Try a failed test again | No. Half of the causes below were bugs of Baton, and it would have hidden them. |
| Fewer tests at once | It lengthens the gate, and only makes a race rarer. |
| **Run the timed tests round after round, two or three rounds at once** | At a load of about 200, both failures of the gate came again within 40 minutes, with their logs, and four others came too. |
| **Stop nodes at random for up to 0.6 s, and delay threads at random** | It turns a race of milliseconds into a frequent failure. It found four bugs that the rounds did not. |
| **Read each test against the code** | It found one loss of files, and most of the flaws in the harness. |

An independent check reviewed each change to a test. It refused one new assertion, which could itself fail by chance, and that was removed. No limit, seed or workload changed.

## What the rounds found

| test | cause | whose |
| --- | --- | --- |
| a finished run that crashes whoever delivers it | The tripwire also fired on stale copies of its words, so three of five workers died. At least 7 of 55 runs hung on six cores. | [the test's](a-run-that-crashes-workers.md) |
| the survivors of a death keep their boxes | A cancelled evaluation was taken for a new state. 7 of 40 failed, and then none of 100. | [Baton's](keeping-work.md) |
| aliases that multiply | The client spent 15 s on them. | [Baton's](limits-on-compiling.md) |
| a run that would like far more memory | Planning mapped up to 102 MiB of the program, according to how the page cache held it. | [Baton's](spilling.md) |
| a worker that passes its budget | On a slow host the innocent run reached the end of its turn. | the test's |
| etcd keeps the interface | A refusal is rightly left in doubt if a copy of the request is answered half a second late. | the test's |

The harness had flaws that only a busy host shows. At 4,500 new processes and threads a second, process ids come round every few seconds. So a wait for a dead child's id could
wait for a stranger, and PostgreSQL refused to start. Each killed PostgreSQL also left a segment of shared memory, of which a host has 4,096.

## Measuring the margins

A test of an idle worker's size then failed on a slower machine, by 2 MB. Repeating a test says little of that, as it passes every time until it does not. So about 500 tests, the newest and those with a
threshold on memory, ran with pytest's `enable_assertion_pass_hook`, which logs both sides of each comparison, and with a log of every long wait. The host's load was 45 to 150, and none failed.

| nearest to its limit | measured | limit |
| --- | --- | --- |
| a worker with 256 MiB and a state of 45 MiB | 357 to 362 MiB | 386 |
| a run that would like far more than 128 MiB | 110 to 116 MiB | 128 |
| a run that grows without end, in 128 MiB | 229 MiB | 258 |
| Kafka's readers under a quota, which sets their pace | 129 to 159 s | 240 |

The first three include the program's own pages, so a larger binary eats their margin. Reading found what the runs did not:

| race | mend |
| --- | --- |
| A late read of S3 is sent again, and a test took the copy for the run's read. | [Baton's](stalled-reads.md), for a 500. The test's for a 403, which is an answer: its fault now begins once a read has been answered. |
| A query of under a second had to be seen at work, or the test waited in vain. | The test asks again if it has missed it. |
| A query that is to pass its limit on output could first pass that of 2 s. | Each limit has its own cluster. |
| A job that ended after its version counted for it, so a worker could be busy for longer than the version took. | Such a job no longer counts. |

## Wrong guesses

We took the first of these for a race between a crash's report and a delivery's takeover, or for a wait in the catalog. That race exists and is mended, but it was not the cause.
We also expected a long tail of tests that each fail once. The same few failed again and again.

## What is left

- `test_busy_runs_that_are_on_the_same_workers_when_memory_runs_out_are_not_paused` lost a third worker once in 200 runs under load. By its logs both deaths named an innocent suspect as well.
  A sample can catch one of that run's short tasks, so it now takes [two in a row](a-run-that-crashes-workers.md#two-samples-in-a-row).
- With stops of up to a second, three tests fail. A node that never gets 1.5 s without a stall gives up no silent peer.
