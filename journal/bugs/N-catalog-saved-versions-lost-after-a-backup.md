# N: Saved versions were lost for good if a user acted while an old backup was believed

**State:** fixed. **Against:** P18, P53.

**How it showed.** [A backup from when the cluster had one machine](N-catalog-a-backup-of-a-cluster-of-one-machine.md) was restored
while the second machine was away. A run that had shown version 9,806 was cancelled meanwhile, and stayed cancelled at 0. A run that
was submitted again under its id got a new `uid`, and the old run, with what it had released, did not return.

**Cause.** The returning record is superseded by that of the later term. Only an order was taken from it, as nothing told a version that
clients had seen from a commit that was never acknowledged. Besides, the returning worker wrote the superseding record over its own, and
removed the files that this did not name, without waiting for even that order to be carried out.

**Fix.** `protocol/src/late_records.rs` and `cluster/src/late_records.rs`.

- Before a version is shown, two witnesses note on their disks that it is *acknowledged*. No sound recovery ends up below such a version.
  So a superseded record that has one is taken, with the order that was given last. That also serves a witness that was forgotten.
- If another run has taken the id without a delete, the old one returns as `ID-recovered-` and the first eight digits of its `uid`. If it
  was going, it is paused. Its files are copied to that name.
- Until the catalog has taken what it lacked, the worker keeps its record and its files.

**Test.** In `tests/faults/test_forgetful_catalog.py`, `test_saved_versions_outlive_an_order_that_is_given_while_the_second_machine_is_away`,
`test_a_run_whose_id_is_taken_while_the_second_machine_is_away_returns_under_another` and
`test_a_witness_keeps_its_record_and_its_files_until_the_catalog_has_taken_them`. They take the inputs away, so that nothing is computed again.

**Cost.** A reader waits for two rounds of fsyncs on the witnesses, where it waited for one. A commit waits for neither. Not measured. A
record has two more fields.

**Limits.** Machines that were not the run's witnesses [could remove their files of it](N-catalog-a-recovered-run-lacks-files.md). An independent check
also found that [deletes could be mistaken](N-catalog-a-returning-run-mistakes-its-lineage.md). Both are fixed.
