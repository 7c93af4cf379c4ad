# O3: Each large run over other files keeps 4 MB in etcd

**State:** open. **Against:** P93.

**How it showed.** An input of 32 GiB or more has 4 MB of digests. Every submission put its own copy of them into the catalog, also if
the files were the very same, and it stayed until the run was deleted. After about one run for each of 120 analysts, an etcd member's
folder had passed 1 GB. By arithmetic, and not tried: some 2,000 such runs reach etcd's quota of 8 GiB. Compacting then frees nothing, and
`baton delete` is refused, as it has to write a tombstone.

**Cause.** Each submission was stored whole, under a digest that includes a random number.

**What is fixed.** A submission of over 512 KiB is cut into pieces by its contents, and equal pieces are stored once
(`cluster/src/pieces/`). So a further run over the same files and columns adds only its first and its last piece or two.

**What is open.** A run over other files, or over other columns of large Parquet files, still adds its list. The catalog must keep that:
once the run's replicas have lost their disks, it is all that tells whether the inputs are still the ones that were read (P18). It could
keep one digest for each file, and have the rest made again from the inputs when it is needed. That would make the lists smaller, though not
bounded, as they still name every file. It has not been built.

**Test.** `tests/faults/test_large_submissions.py`. Its second test shows what is open, and is expected to fail.

**Cost.** A large submission is read and written in some 30 calls where it took 8, and a delete reads the lists of all large submissions
twice. Not measured. The catalog's keys have changed. See also [pieces that went missing](N-catalog-a-submission-with-pieces-missing.md).
