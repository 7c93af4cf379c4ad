# W27: A fault decided which contents of a replaced batch were read

**State:** fixed. **Against:** P2, P58.

**How it showed.** A batch was replaced while its iteration ran. Without a fault the version had the old rows, and after
a worker's death the new ones.

**Cause.** Until its version was saved, a batch's pin was only in the coordinator's memory.

**Fix.** The digest of a version's batches is written to the run's record, and confirmed by two witnesses, before the
version opens (`coordinator/src/batch_log.rs`). A later epoch that pins other contents fails the run in that iteration.
The entry goes when the version is saved, as its history then holds the digest.

**Test.** `tests/faults/test_inputs.py::test_a_failure_does_not_decide_which_contents_of_a_replaced_batch_are_read`.

**Cost.** Up to one more write of the record for each iteration of a stream, with two fsyncs. Where batches are pinned
ahead it overlaps the iteration before. It was not measured. The record has a new field. With several streams the error
names the first, and says that it may be another.

**Attempts that failed.** At first a version waited for its digest without a limit. Then no stream ran ahead of a frozen
catalog, and a run with full disks paused without naming them. Both broke a test. Waiting also gained nothing: if the
epoch ends before the write arrives, the next one pins afresh either way. So the wait ends after 3 s, and the digests
follow. A batch that is replaced before its digest has reached the catalog is still read as the next epoch finds it.
That limit on the wait [has since gone](R2-K3-a-batch-was-read-before-its-digest-was-durable.md).
