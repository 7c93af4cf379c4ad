# O3: Each large run over other files kept 4 MB in etcd, until nothing could be saved or deleted

**State:** fixed. **Against:** P93.

**How it showed.** An input of 16 GiB or more has 4 MB of digests. Every submission put its own copy of them into the catalog, and it
stayed until the run was deleted. After about one run for each of 120 analysts, an etcd member's folder had passed 1 GB. By arithmetic, and
not tried: some 2,000 such runs reach etcd's quota of 8 GiB. Compacting then frees nothing, no run can save, and `baton delete` is refused,
as it has to write a tombstone.

**Cause.** Each submission was stored whole, and nothing limited their sum.

**Fix.** There are three parts.

- *A run keeps less.* A submission of over 512 KiB is cut into pieces by its contents, and equal pieces are stored once (`cluster/src/pieces/`).
  They are compressed, so the blocks that a run leaves out take next to no room. They are small, as etcd's log keeps its last 5,000 writes
  whatever their size.
- *A new run is refused while etcd holds over 224 MiB* (`cluster/src/room.rs`), and told why. A submission that is being written when that
  happens stops too. Nothing else is refused, so runs go on saving, and can be deleted. `BATON_CATALOG_BYTES` raises the limit, up to half of the quota.
- *Deleting runs always makes room.* A refusal has the worker remove whatever no run names, such as the submission of a worker that died
  before it wrote the record (`cluster/src/leftovers.rs`). Tombstones, which [stay for good](../evidence-for-the-catalog.md#tombstones-stay), are allowed on top of the limit.

**Test.** `tests/faults/test_large_submissions.py` and `crates/cluster/src/pieces/tests.rs`. The tests of the limit replace one which asked that two
runs over 8,000 random names each keep under 4 MB, as no pinning by name can keep little of every such list. By hand, we twice filled a catalog to
a limit of 256 MiB and emptied it. The member's folder had 504 MiB at most. `etcd.old` can double that, which is why the limit is a little lower.

**Cost.** A cluster that used to take hundreds of large runs over different files, on more disk than was asked for, now refuses the
next after about 50, unless the limit is raised. Room returns up to half a minute after a delete. Each submission asks etcd for its size. One of 4 MB is
read and written in some 200 calls where it took 8, and a delete reads the lists of all large submissions twice. We have not timed that. The
catalog's keys have changed. Tombstones take a few kilobytes each beyond the limit, so a million deleted runs would leave no room at half of the quota.
See also [pieces that went missing](N-catalog-a-submission-with-pieces-missing.md).

**Attempts that failed.** Sharing alone did nothing for runs over other files. Two ways to keep still less were rejected, and not built,
as they weaken pinning. Once a run's replicas have lost their disks, the catalog's list is all that tells whether the inputs are those that were read (P18).

- With one digest for each input, the list would have to be made again from the folder. A file that was added since would then lose the run.
- With one digest for each file, a change to a block that the run has pinned and never reads would lose it too. And the list would still name every file.
