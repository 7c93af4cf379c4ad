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

## Wrong guesses

We took the first of these for a race between a crash's report and a delivery's takeover, or for a wait in the catalog. That race exists and is mended, but it was not the cause.
We also expected a long tail of tests that each fail once. The same few failed again and again.

## What is left

- `test_busy_runs_that_are_on_the_same_workers_when_memory_runs_out_are_not_paused` lost a third worker once in 200 runs under load. By its logs both deaths named an innocent suspect as well.
  A sample can catch one of that run's short tasks, so it now takes [two in a row](a-run-that-crashes-workers.md#two-samples-in-a-row).
- With stops of up to a second, three tests fail. A node that never gets 1.5 s without a stall gives up no silent peer.
