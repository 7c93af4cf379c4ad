# N: A drain never ended after another worker was drained, restarted and taken away

**State:** fixed. **Against:** P56.

**How it showed.** In the simulator's seed 821505 at 339eb4c. `w4` was drained, restarted with a damaged disk, and was taken away as drained 0.3 s later.
`w1` was draining and had restarted too. Its drain had not ended five minutes after the last fault. All runs had ended, and no row was lost.
In seed 825781 a drain did not end either. That has [another cause](N-catalog-a-lost-machine-keeps-old-files.md), which is open.

**Cause.** The list of workers asks them all, and waits for the slowest. Meanwhile `w4`, which had said that it was drained, started again and
became a witness. The list still called it drained. It was taken away before it had checked in, so `w1` kept its
[old files](N-catalog-a-recovered-run-lacks-files.md) for its sake. It might also have been given files by then.

Reading showed a second way to the same end. A restarted worker was drained again while it enrolled. The drain ended its old turn as a witness, and
the enrolment then began a new one. So a worker that was called drained was still a witness.

**Fix.** If the list would call a worker drained, it last reads the members from the catalog. If that worker has another process by then, all are asked again
(`frontend/src/workers.rs`). And a worker that is draining begins no new turn (`cluster/src/enrolment.rs`).

**Test.** The stories `stale_drain_report` and `second_drain`. They failed in 12 of 12 and in 8 of 12 seeds before.

**Cost.** One more read of the members for each list of workers that has a drained one. A worker that starts again after the answer is wanted again, as
before. To take it away then is to lose a machine.

**Attempts that failed.** None.
