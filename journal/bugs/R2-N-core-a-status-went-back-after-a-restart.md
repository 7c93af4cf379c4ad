# N: After a restart beside a full disk, a status went back to version 0

**State:** fixed.

**Found by** the simulator, with its random numbers shifted. It was not tried on real processes.

**How it showed.** Both workers and the catalog restarted with a write of the run unconfirmed, and one disk was full. A status, marked as unconfirmed, said that
no version was saved, though version 1 had been shown. Nothing was lost.

**Cause.** A worker without the catalog asks all others what they have shown. One that has restarted may answer only if it has read the run's record since.
A record that it got in a batch, as a mirror, counted as read, but says nothing of what is confirmed.

**Fix.** Only a confirmed record counts.

**Test.** `a_restarted_worker_does_not_vouch_for_a_record_that_it_got_as_a_mirror`. All of 40 seeds failed without the fix.

**Cost.** Such a status is refused until every worker has read the catalog, or the one that is asked can.
