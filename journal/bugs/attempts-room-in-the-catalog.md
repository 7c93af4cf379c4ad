# Attempts on the catalog's limit, and on the removal of leftovers

An independent check of [the fix of O3](O3-every-run-keeps-megabytes-in-etcd.md).

## It assumed that few runs differ in their columns

We modelled the lists of 120 runs over the same 3 TB, in files of 512 MB, each run with a random set of columns. The widest column is up to 55 times
the narrowest. The model cuts pieces as the code does, and estimates their compression. It leaves out etcd's own overhead.

| Columns | Read | Row group | The runs keep | The run that passes 224 MiB | In the order of columns |
| --- | --- | --- | --- | --- | --- |
| 20 | 6 | 128 MB | 711 MiB | 38 | 14 MiB |
| 50 | 12 | 128 MB | 810 MiB | 34 | 19 MiB |
| 100 | 15 | 128 MB | 801 MiB | 34 | 26 MiB |
| 100 | 15 | 512 MB | 470 MiB | 57 | 30 MiB |
| 50 | 12 | 16 MB | 568 MiB | 44 | 14 MiB |

So the default limit of 224 MiB refused most of an ordinary day. It is now 4 GiB, and O3 is open again. The last figure is for a layout that was not
yet built: the digests of all files, grouped by the set of columns that touch each block. A run has all of such a group or none.

The tests of the limit had replaced one that asked two runs to keep under 4 MB. They lower the limit, and so say nothing of the default or of
a member's disk. They were not as strict, and the old test is back beside them.

## It assumed that a submission which no listed run names can go

Six cases with real processes. Two broke:

- [A record that cannot be read](N-catalog-an-unreadable-record-lost-its-submission.md) lost its submission.
- [With 400,000 pieces](N-catalog-leftovers-of-a-large-catalog-were-never-found.md) the search never succeeded.

Four held:

- A worker was frozen while it wrote pieces, until another had removed them and their list. The run was accepted, and its submission put back. It
  gave its rows after every worker had lost its disk.
- The catalog lost two records while their witnesses were away, and their submissions were removed. Both came back with the witnesses.
- The same, with one of the ids taken meanwhile. Both runs of that id had their submissions, one under a recovered id.
- An emptied catalog that was over its limit got its submissions back. A repeated `submit --id` was answered, and only a new id was refused.

Not tried: a catalog of 4 GiB, and an old backup that is restored in the middle of a removal. By reading, the notice of a worker that dies during a
removal stays for good. It has 16 bytes for each name, and must stay, as that worker may only be frozen.

## The order of columns, as built

The model of `crates/connectors/src/by_column/tests.rs` makes up the files, and then uses the real encoding, cuts and compression. It counts the pieces
and their lists for 120 runs, and leaves out etcd's own overhead. We have not measured this with large real files.

| Input | Columns | Read | Row group | In the order of blocks | By column |
| --- | --- | --- | --- | --- | --- |
| 3 TB | 20 | 6 | 128 MB | 712 MiB | 15 MiB |
| 3 TB | 100 | 15 | 512 MB | 465 MiB | 18 MiB |
| 100 GB | 50 | 12 | 128 MB | 113 MiB | 6 MiB |
| 16 GB | 100 | 15 | 128 MB | 88 MiB | 9 MiB |
| 4 GB | 50 | 12 | 128 MB | 27 MiB | 4 MiB |

It assumes that the files have their columns in one order, and that the runs have one size of block. If not, they share less, and pin the same.

## A second check of the removals

We read `leftovers.rs`, `room.rs` and `pieces/` again. They assume three things.

- *A worker with a spare copy looks after the submission once, and that is enough.* Two cases with real processes.
  [Both broke](N-catalog-a-submission-was-taken-to-be-safe-too-soon.md).
- *A notice stays while its removals can land.* By reading, this holds for every order of a removal, a write and a delete, and for a death at any step.
  A catalog that goes back in time can lose the notice of a frozen worker. That worker would have to be frozen just between its last read and its first removal, as
  a call that is under way times out. It could then take pieces from the catalog, though not the spare copies.
  That was later [reproduced and fixed](N-catalog-a-frozen-worker-removed-a-later-runs-pieces.md).
- *A notice fits in one value.* It does: 60,000 names have 960,003 bytes.
