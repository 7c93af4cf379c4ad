# S11: values of rows reach the catalog (K21)

**State:** fixed on a secured cluster.

**Found by:** the round's opening check of security.

**How it showed.** The catalog's files had a model's categories, the key of a `why --not`, a number within cents of a column's maximum, and the first
row of a CSV file without a header. So they had the values of partitions.

**Cause.** A small submission was stored in the catalog, with its models, its queries, and its inputs' files, columns and bounds.

**Fix.** A submission that may have a value is an irreplaceable file of its run, as a large one is, also after a restore (`submission/src/values.rs`).
Those are the ones with a model, a scratch run's queries, partitions, or a CSV file whose first row is not known to be a header. A column's bound is put
at a round distance from the constant that it is compared with, so it has none of the extreme's digits.

Every machine is offered such a file, so that any survivors can go on. The catalog has [an encrypted copy](R2-N-runs-a-submission-is-lost-with-all-disks.md).
The summary of a failure has `name=*/` for a partition; its full message has the path.

**Test.** `tests/test_catalog_values.py`, and `tests/faults/test_submissions_with_values.py`.

**Cost.** Such a submission takes a write on each machine. One that joins later, or loses its disk, gets it only as one of the run's `f + 3` replicas.
A filter's share
of the rows may be estimated up to half too high.

**An attempt that failed.** Keeping it only on the replicas. A fault test that kills four of six machines then killed all of them once in 15 times.

**Not taken.** Keeping every submission among the files. A run whose submission is in the catalog outlasts the loss of all its files, as it is computed again.

**Left.** Submissions of earlier releases stay where they are. A linked source, or the reason why a run waits, may have a path that names a partition:
`test_nor_does_a_link` is expected to fail. A wait has no second, full message, so without the path nobody could find the file that holds the run up.

**Later.** The guess and its files are gone, with what was left: [the catalog is encrypted whole](../encrypting-the-catalog.md).
An open cluster has no secret, so its catalog is in the clear, and P87 stays broken in its strong form.
