# O3: Each large run over other files keeps megabytes in etcd

**State:** fixed. **Against:** P93.

**Fix.** A submission of over 64 KiB is a file of its run, on `f + 2` machines, and not in the catalog: `test_runs_keep_kilobytes_in_the_catalog_whatever_their_files`.
The rest of this page is from before that.

**How it showed.** An input of 16 GiB or more has 4 MB of digests. Every submission put its own copy of them into the catalog, and it
stayed until the run was deleted. After about one run for each of 120 analysts, an etcd member's folder had passed 1 GB. By arithmetic, and
not tried: some 2,000 such runs reach etcd's quota of 8 GiB. Compacting then frees nothing, no run can save, and `baton delete` is refused,
as it has to write a tombstone.

**Cause.** Each submission was stored whole, and nothing limited their sum.

**What is fixed.** etcd no longer reaches its quota. There are four parts.

- *A run keeps less.* A submission of over 512 KiB is cut into pieces by its contents, and equal pieces are stored once (`cluster/src/pieces/`).
  They are compressed, so the blocks that a run leaves out take next to no room. They are small, as etcd's log keeps its last 5,000 writes
  whatever their size.
- *Runs over other columns share their pieces too.* A submission stores its digests by column (`connectors/src/by_column/`), and no longer in the order of
  the blocks. That is only an order: the files that are read back are those that were written. 120 runs over 3 TB keep 15 to 18 MiB, where they kept
  465 to 712. [The figures](attempts-room-in-the-catalog.md#the-order-of-columns-as-built).
- *A new run is refused while etcd holds over 4 GiB* (`cluster/src/room.rs`), and told why. A submission that is being written when that
  happens stops too. Nothing else is refused, so runs go on saving, and can be deleted. That is half of the quota. `BATON_CATALOG_BYTES` lowers it.
- *Deleting runs always makes room.* A refusal has the worker remove whatever no run names, such as the submission of a worker that died
  before it wrote the record (`cluster/src/leftovers.rs`). Tombstones, which [stay for good](../evidence-for-the-catalog.md#tombstones-stay), are allowed on top of a lowered limit.

**What is open.** 1 GB of disk is not enough for many runs over *different* files. Those have no digest in common, and digests cannot be compressed. Each input
of 16 GiB to 1 TiB keeps 2 to 4.5 MiB if all its columns are read. A member may need five times what it holds, so some 50 to 100 such inputs can fill 1 GB, and 1,000 to 2,000 reach the
limit. Runs must then be deleted. Nothing is shared by submissions of under 512 KiB either, which is an input of about 2 GB.

A lower default limit would keep a member within 1 GB. But it would refuse runs on disks that have room, until others are deleted, and P93 also says that nothing needs cleaning.

One fix is left to try. The catalog could keep a short hash of each file's name, and one digest for the input, while the whole list is only in the spare copies. If all of those were lost, the
list would be made again from the files with those names. That reads the whole input again, and has the second weakness below.

**Test.** `tests/faults/test_large_submissions.py`, `crates/cluster/src/pieces/tests.rs` and `crates/connectors/src/by_column/tests.rs`. One test of the first shows what is open, and is
expected to fail. By hand, we twice filled a catalog to a limit of 256 MiB and emptied it. The member's folder had 504 MiB at most.
`etcd.old` can double that. No catalog has been filled to 4 GiB.

**Cost.** New runs are refused at half of what etcd could hold. Room returns up to half a minute after a delete. Each submission asks etcd for its size. One of 4 MB is
read and written in some 200 calls where it took 8, and a delete reads the lists of all large submissions twice. We have not timed that. The
catalog's keys have changed, and so has the form of a submission. It has two more bytes for each block of a Parquet file, or up to four with over 128 columns, and those count
towards the limit on the lists of files. Tombstones take a few kilobytes each beyond the limit, so a million deleted runs would leave no room at half of the quota.
See also [pieces that went missing](N-catalog-a-submission-with-pieces-missing.md).

**Attempts that failed.** A limit of 224 MiB kept a member within 1 GB. But in the model it refused every run after the first 33 to 56, on an
ordinary day of 120 analysts. That is worse than the bug, so it was undone. This was before digests were stored by column.

Sharing alone did nothing for runs over other files. Two ways to keep still less were rejected, and not built,
as they weaken pinning. Once a run's replicas have lost their disks, the catalog's list is all that tells whether the inputs are those that were read (P18).

- With one digest for each input, the list would have to be made again from the folder. A file that was added since would then lose the run.
- With one digest for each file, a change to a block that the run has pinned and never reads would lose it too. And the list would still name every file.

A better compression would make the open test pass, as its long names are hexadecimal. But they stand in for digests, for which it would do nothing.
