# F8: the preview of a failed iteration showed a batch that the run never read

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** A run failed on day 3, which was then exported again. The preview of version 3 showed the mended rows. With Kafka it showed records
that had come since.

**Cause.** Only saved versions had a digest, and a missing one counted as equal.

**Fix.** A failed run keeps the digest of all that its last iteration read, and a preview inherits it. Without one, the preview needs `--refresh`.

**Test.** `tests/test_inheritance.py::test_the_failed_iteration_is_previewed_only_with_the_batch_that_it_read`,
`tests/kafka/test_forks.py::test_a_failed_iteration_is_not_previewed_with_records_that_came_later`.

**Cost.** One more small file for a failed run with a stream. Such a preview needs `--refresh` if late records have come for that batch of a topic.

**Attempts.** At first there was one digest for all streams, which counted only if none was inherited. The review of the fix found that a fork's added
stream went unchecked, and that sound previews were refused. Each stream has its own digest too: `test_a_forks_failed_iteration_is_previewed_stream_by_stream`.
