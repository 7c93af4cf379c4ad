# A gate of twenty minutes

`.ci/run` had gone from 1,291 s to 3,573 s over three landings. On a quiet host of 32 cores it took 1,968 s, with the cores 45% busy: its stages
ran one after another, DataFusion was built twice, and pytest had ten processes.

## Where the processor time goes

Measured before the lake's libraries came in, in core-seconds:

| work | cost |
| --- | --- |
| the build; Baton's own crates alone | 4,400 to 4,700; 1,820 |
| the Rust tests' build, with the dependencies shared | 990 |
| Clippy; Valgrind; the Rust tests without the simulator | 375; 380; 400 |
| the Python tests (an estimate) | 13,000 |

So the floor on 32 cores was about 11 minutes, and no Python test can begin before the build has ended.

## What was changed

| change | why |
| --- | --- |
| Tokio has `test-util` in every build | That one feature was the only cause of the second build of DataFusion, which took 160 s. |
| Stages run side by side (`scripts/gate`) | Set-up and the lints overlap the build, the simulator the tests of answers, and the Rust tests the timed ones. |
| What has no time limit runs at the lowest priority | The simulator and the builds then take only what the tests of answers leave. |
| Tests of answers have processes of their own | Each process that touches the shared clusters keeps 20 workers, and idle workers cost processor time. Fault tests no longer pay for them. |
| Timed tests begin when the busy stages have ended, with a process for every two cores | Many only wait. See below. |
| `cargo-nextest` runs the Rust tests | `cargo test` runs one binary after another. A sweep of the simulator counts as four tests, as it starts its own threads. |
| On a large machine, all but the timed tests keep their files in memory | See below. |

The gain of each alone was not measured, but for the first: a run takes too long to repeat for each.

## What went wrong

- `nice` did nothing at first. With Linux's autogroups it counts only within one session, and each stage has its own. Both are now lowered.
- The test of an idle worker's memory failed by chance. The guess was a leak. It was transparent huge pages, which held about 14 MB of zeros:
  fc3fce1 had 53 to 57 MB, with huge pages off 40, with mimalloc's purge delay at 0 48, and with the idle pages split by `MADV_COLD` 41 to 43.
  The last was kept, as it leaves huge pages to the runs.
- With every stage on one disk, it had 16,000 writes and 2,300 flushes a second, and stalled for up to a minute. Four tests failed for that, one of them in
  the catalog. The cause of the stalls themselves was not found; the host was shared. Tests that kill processes cannot see whether a sync reached a disk,
  so the untimed ones and the Rust tests moved to memory. The fault tests kept the disk, which was not enough: see below.
- At first everything ran at once, with the timed tests on 24 cores of their own. That took 1,094 s with the dependencies built. But the host of a virtual machine
  knows nothing of those cores or of `nice`. When it took up to 76% of the processor time, the load was 240, and three tests missed their limits. So timed tests now
  wait for the busy stages. No limit was changed.
- `rules_that_fill_a_worker` has a minute, and compiles rules until its worker is full in each of four plans. Beside other tests that took 10 to 17 s a plan, and
  it failed twice. It now runs with nothing beside it. The cause stays: a rule takes about 70 µs to compile, on one thread, and no plainer plan can help such a run.
- The console's test of back-pressure took 65 to 136 s of its 240. Its workflow hardly had any, at fc3fce1 either: 0.02 lanes waited, where the page tells of 0.5, so the test waited for
  luck. Its wide column was not used, and so was never sent. Now the window sorts by it, and 1.4 lanes wait.
- Changes that each passed their own tests broke 40 together. Thirty of those were one bug, a download that hung if it failed before its first page.
  `scripts/quick` guesses by folder, and cannot find such cases.

## One disk for 160 machines

A run from a fresh clone took 1,593 s, and two fault tests failed in it. Neither failed alone: 0 of 24 tries, and 0 of 60. Syncs that take seconds make both miss the situation
that they are to bring about.

- `test_a_run_waits_for_replicas_that_boot_late` starts the workers without a copy. The first guess was that too few were left to confirm a status, but even one answers.
  With every disk stalled for 5 s, however, a file goes to one more machine each 400 ms, all 7 get it, and no worker is started. That would give the same failure; the failed run's own files were not kept.
  The test now picks three holders and removes the other copies, and has a twin with such a stall.
- The kill with 200 markers needed two writes to the catalog in a row within the 1.5 s in which a frozen worker is given up. Under load that failed once in 120 tries, with
  0.9 s until the first version opened. All batches but one now arrive before the freeze. With the disk stalling for 10 s and a load of 330, 2 of 80 still failed.

| option | verdict |
| --- | --- |
| Mend each test that a stall spoils | Done for these two. But no test can pass with limits of seconds while every machine and the catalog stall for ten. |
| Fewer processes | It lengthens the longest stage, and the disk also stalls for reasons outside the gate. |
| **Keep the timed tests' files in memory, but for those that need a disk** | Sixteen tests of ten machines each share one disk, which no fleet does. A killed process never loses unsynced writes, so no assertion changes. |

The price is that a random kill falls inside a sync more rarely. An independent check accepted both changes and named the tests that stay `on_disk`: the random faults, the damaged disks, the inputs'
identities and the stored formats. Slow and stalled disks are injected on purpose by `stall_fsync.c` and by the simulator.

## The tests of the catalog and of inputs

Each was read against the code, and then run while its nodes were stopped at random, for up to 0.6 or 0.9 s and one of them most of the time. In one round the test itself also slept for up to 2 s between its steps.
Of 628 such runs three failed, each for a fault of the product:

| test | cause |
| --- | --- |
| a drain beside a worker that the recovery has done without | [It passed for silent](copies-of-a-cluster.md#the-tag). |
| a worker comes back after a partial partition | [It had 50 ms to answer](slow-is-not-dead.md#a-worker-that-only-another-has-lost). |
| a follower meets another cluster's worker | It told only an outage's first cause, so the stranger had to be up within a second. A new cause is now told, once the outage has lasted twice as long. |

Two gaps in the harness were found by reading, and were not seen to fail a test. A fleet counted as founded once one worker answered, when the others' disks might not count yet, nor the third member vote. It now waits for `/ready` and for every vote.
And SIGSTOP takes effect only when one thread gets a processor, so a node could go on while its folder was copied. `pause` now waits for every thread.

## Result

From a fresh clone, 07ae7480 took 1,053 s: the build ended after 360 s, the busy stages after 591 s, and the timed ones after 1,040 s. On the disk the timed stage had taken 679 s, and now it takes 449.
Only two tests under Valgrind failed, [and not by chance](checking-unsafe-code.md). With those mended it passed, in 710 s with the dependencies built.
The timed tests also passed beside other work that brought the load to 380.

No schedule helps if the host takes nearly all processor time. At 88%, `proof_of_a_guarded_function`, which takes 8 s alone, once missed its minute.

## Long tails

With 5,700 tests the gate took 1,034 s with everything built, of which `timed` had 764. Its longest tests looked like stalls of Baton, and were not.

| test | before | cause | now, on five busy cores |
| --- | --- | --- | --- |
| two rolling restarts, and the heirs of a lost share | 137 to 294 s; 87 s | The fleet took 6 s and saved 4,500 versions, which the oracle replayed one by one. NumPy now checks them all, and the oracle checks NumPy. | 12 to 15 s; 11 s |
| scikit-learn's boosted histograms | 189 to 340 s | Probably OpenMP, whose thread for each core spins at every barrier. Test processes now give it one. | under 1 s |

Work stealing may also begin a test of two minutes last. The four longest now have a stage of their own, on the processes that `on_disk` leaves free 300 s before the end, so no more tests run at once than before.
By these figures `timed` loses about 1,200 of its 12,000 process-seconds. The whole gate was not timed for this entry. What is left is broad: 2,500 tests that each start a cluster.
