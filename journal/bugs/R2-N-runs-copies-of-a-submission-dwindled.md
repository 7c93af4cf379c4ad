# The copies of a submission with partitions dwindled

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** Twelve machines were drained and restarted in turn. Six were left with the submission of a run over partitions. When those lost their disks,
the run could not be computed again, and backups failed.

**Cause.** Such a submission [is kept out of the catalog](R2-S11-values-of-rows-reach-the-catalog.md). It was offered to every machine only once, and repair kept just `f + 3` copies.

**Fix.** In its rounds of repair each holder passes it on to the next machine in the order of the replicas (`Store::pass_on`). So every machine gets it, a new one too.

**Test.** `tests/faults/test_submissions_with_values.py::test_every_machine_gets_a_submission_with_partitions`.

**Cost.** One more small call for each look at such a run.

**Later.** Such a submission is no longer a file: [the catalog is encrypted whole](../encrypting-the-catalog.md). The test is now `test_any_survivors_have_a_submission_with_partitions`.
