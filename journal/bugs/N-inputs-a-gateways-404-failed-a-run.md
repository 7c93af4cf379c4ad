# N: A few seconds of 404 from a gateway in front of S3 failed a run for good

**State:** fixed. **Against:** P14, P59, P63.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** For 8 s a gateway had no route to its store. The run failed, saying that a file was no longer in the bucket. `NoSuchBucket` did the same, and so did an answer without an ETag.

**Cause.** Every 404 was taken for the removal of the object.

**Fix.** Only `NoSuchKey` and `NoSuchVersion` show that. Any other 404, and an answer without an ETag, is an outage: the run waits, and says why.

**Test.** The cases `no_route` and `no_bucket` of `tests/test_s3.py::test_an_outage_costs_only_time_and_a_stream_is_waited_for`.

**Cost.** A run whose whole bucket has been deleted waits, as it does for a missing mount, where it had failed.

**Attempts that failed.** An independent tester showed that the first fix also waited if a store said `NoSuchKey` of a folder such as `_delta_log/`. That now means that it is empty.
