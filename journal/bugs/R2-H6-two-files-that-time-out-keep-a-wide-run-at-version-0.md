# H6: a few files that keep timing out in S3 keep a wide run at version 0

**State:** fixed. **Found by:** the round's opening check of stalls.

**How it showed.** Two objects of forty answered only every third request. A run on 20 workers began a new epoch every 20 s, and
saved nothing.

**Cause.** A read from S3 is given up after 15 s, which is two timeouts. That ends the epoch of all workers, and what the split
had fetched is thrown away.

**Fix.** The one request is repeated within its epoch, for up to a minute, if the store answers a listing from the same worker
(`connectors/src/store/s3/retries.rs`). The status names the worker and the file. A worker that gets no listing either ends the
epoch after 20 s, as before. Only that opens the bucket's circuit breaker: any 10 s of silence did, so one run's bad objects
failed the reads of all others.

**Test.** `test_reads_of_one_object_that_keep_failing_end_no_epoch`, `test_nor_do_looks_at_one_object_of_a_batch` and
`test_objects_that_time_out_cost_another_run_over_their_bucket_nothing` in `tests/faults/test_standstills.py`.

**Cost.** A worker that can list and cannot read is left out after a minute, and not after 20 s. A run turns to its own copy of an
object as late. A listing of a stream's batch that fails for 15 s still ends the epoch.

**Attempts that failed.** None. To open the piece again in the reader was rejected: it needs two good answers in a row.
