# What an independent check tried against the fixes for half-dead machines

The fixes are those of H5, H6, H7, O2, large states and silent buckets. The check ran 8 existing tests and 4 scenes that had not been run
since, and 13 new cases, on a host with two to seven times as many runnable threads as cores. It found four bugs, which have been fixed.

| what | cases | outcome |
| --- | --- | --- |
| congestion, storms and wrong MTUs at random | 8 tests | They pass. |
| the scenes `secured`, `spilling`, `replanning` and `s3` | 4 | No wrong row. In `s3`, [a command crashed as it ended](N-client-a-command-crashes-as-it-ends.md), and [a run gave no reason for 17 s](N-inputs-a-run-that-waits-to-be-planned-gives-no-reason.md). Each was then shown by a new case. |
| a link that sticks for a while, long after it has healed | 1 | [It was given up after 2 s](N-net-a-healed-link-keeps-its-short-limit.md). |
| a worker that stands by to deliver, and is slow to log in | 1 | [It never took over](N-delivery-a-slow-trial-never-takes-the-lease.md). |
| a wrong MTU on the scheduler, with a run submitted through it or through another | 2 | The run began after 21 s. For the last 13 s of those its reason was the half-cut worker's own view, [`too few workers`](N-scheduler-a-half-cut-one-gives-a-false-reason.md). |
| a wrong MTU in one direction, in a grid with TLS | 2 | The reason named the machine, and the run went on without it within 25 s. A run of five workers does not regroup for a sixth, so it was not taken back. |
| a follower that asks a half-cut worker | 2 | Its longest wait was 1.5 s. |
| every node frozen for 1, 3 and 7 s | 1 | No epoch ended. |
| all disks full, and two paths cut | 1 | The run paused with the true reason, and went on when there was room. Meanwhile it changed its coordinator every 10 s, as each reached fewer members than another. |
| when a status tells of blocked TCP | 1 | [From 5.1 s on](O2-blocked-tcp-says-running.md). |

The fixes' seven tests in Python fail on the earlier program. The tests and scenes that the fixes changed are as strict as before.
With the fixes taken out, the stories `wrong_mtu` and `unreached_disks` fail in every seed. H7's story `unreached_copies` passed in all of 112, as its
runs went on after losing some epochs. Its test now also demands that no file is reported out of reach, which happens 20 times without the relay.

Three things are left.

- In a storm of `spilling`, [one follower waited 9.9 s](N-client-a-follower-stalled-in-a-storm.md) for a version that others had seen. Four ways to such a wait have since been fixed.
- New kinds of random faults have changed what the pinned seeds 303712 and 304175 do, and neither isolates a machine any more.
  The stories `replaced_witnesses` and `last_witness` stand in for them. Without the fix for 303712, the first fails in 10 of 10 seeds.
- Rows that take a busy writer over 5 s to read, and an idle worker under 3 s, might send the lease to and fro. That was read, and not run.
