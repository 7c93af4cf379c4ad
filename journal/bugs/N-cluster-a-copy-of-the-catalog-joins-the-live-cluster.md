# N-cluster-a-copy-of-the-catalog-joins-the-live-cluster: Empty workers on a copy of the catalog joined the live cluster

**State:** fixed. **Against:** P24, P43.

**Found by.** An independent tester of the fix of [a recovery that waits](N-catalog-a-recovery-waits-for-a-machine-that-cannot-reach-it.md), which caused it.

**How it showed.** A backup of the catalog was tried out on other machines, with three empty workers, while its cluster ran. Within seconds that
cluster had them as members and kept checkpoints on their disks. After they were switched off, its next recovery waited for them.

**Cause.** A worker that called the witnesses went by the origins in its catalog. A copy has the same ones.

**Fix.** It goes only by the origins of witnesses that it has heard.

**Test.** `tests/faults/test_evidence.py::test_empty_workers_on_a_copy_of_the_catalog_do_not_join_the_live_cluster`.

**Cost.** A part of the earlier bug was open again. A copy whose recovery is ended by `forget` [still reached the live cluster](N-cluster-a-copy-of-the-catalog-reaches-the-live-cluster.md).

**Attempts that failed.** None.
