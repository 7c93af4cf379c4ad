# O3: Each large run over other files or columns keeps megabytes in etcd

**State:** open. **Against:** P93.

**How it showed.** An input of 16 GiB or more has 4 MB of digests. Every submission put its own copy of them into the catalog, and it
stayed until the run was deleted. After about one run for each of 120 analysts, an etcd member's folder had passed 1 GB. By arithmetic, and
not tried: some 2,000 such runs reach etcd's quota of 8 GiB. Compacting then frees nothing, no run can save, and `baton delete` is refused,
as it has to write a tombstone.

**Cause.** Each submission was stored whole, and nothing limited their sum.

**What is fixed.** etcd no longer reaches its quota. There are three parts.

- *A run keeps less.* A submission of over 512 KiB is cut into pieces by its contents, and equal pieces are stored once (`cluster/src/pieces/`).
  They are compressed, so the blocks that a run leaves out take next to no room. They are small, as etcd's log keeps its last 5,000 writes
  whatever their size.
- *A new run is refused while etcd holds over 4 GiB* (`cluster/src/room.rs`), and told why. A submission that is being written when that
  happens stops too. Nothing else is refused, so runs go on saving, and can be deleted. That is half of the quota. `BATON_CATALOG_BYTES` lowers it.
- *Deleting runs always makes room.* A refusal has the worker remove whatever no run names, such as the submission of a worker that died
  before it wrote the record (`cluster/src/leftovers.rs`). Tombstones, which [stay for good](../evidence-for-the-catalog.md#tombstones-stay), are allowed on top of a lowered limit.

**What is open.** 1 GB of disk is not enough. In a model, 120 runs over the same 3 TB of Parquet, each with other columns, keep 470 to 810 MiB.
So 600 to 1,000 such runs reach the limit, or fewer with etcd's own overhead, and then some must be deleted. The digests of a file are in the order of its
blocks, with zeros for those left out, so no two sets of columns have a piece in common. Were they stored in the order of the columns that
each block belongs to, the same runs would keep 14 to 30 MiB, and a few more to say which block is whose. That pins just as much. It changes the
form of a submission, and has not been built. [The figures](attempts-room-in-the-catalog.md).

A catalog near the limit is also slow. With 400,000 pieces, on a busy host, an idle member missed its own probe of 1 s every few seconds, though it went on
serving. The likely cause is its scrub, which reads 64 values a page.

**Test.** `tests/faults/test_large_submissions.py` and `crates/cluster/src/pieces/tests.rs`. One test of the former shows what is open, and is
expected to fail. By hand, we twice filled a catalog to a limit of 256 MiB and emptied it. The member's folder had 504 MiB at most.
`etcd.old` can double that. No catalog has been filled to 4 GiB.

**Cost.** New runs are refused at half of what etcd could hold. Room returns up to half a minute after a delete. Each submission asks etcd for its size. One of 4 MB is
read and written in some 200 calls where it took 8, and a delete reads the lists of all large submissions twice. We have not timed that. The
catalog's keys have changed. Tombstones take a few kilobytes each beyond the limit, so a million deleted runs would leave no room at half of the quota.
See also [pieces that went missing](N-catalog-a-submission-with-pieces-missing.md).

**Attempts that failed.** A limit of 224 MiB kept a member within 1 GB. But in the model it refused every run after the first 33 to 56, on an
ordinary day of 120 analysts. That is worse than the bug, so it was undone.

Sharing alone did nothing for runs over other files. Two ways to keep still less were rejected, and not built,
as they weaken pinning. Once a run's replicas have lost their disks, the catalog's list is all that tells whether the inputs are those that were read (P18).

- With one digest for each input, the list would have to be made again from the folder. A file that was added since would then lose the run.
- With one digest for each file, a change to a block that the run has pinned and never reads would lose it too. And the list would still name every file.
