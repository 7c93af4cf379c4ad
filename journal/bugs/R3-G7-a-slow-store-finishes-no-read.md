# G7: A store that needs over 10 s for a read finishes none

**State:** fixed. **Found by:** an independent check.

**How it showed.** A store that could give a table in 40 s gave nothing to 24 workers.

**Cause.** Each request was dropped after 10 s and sent again, which wasted all the store's work on it.

**Fix.** A run's first request stays while the store answers that worker's probes, for up to the minute after which a read ends the epoch. One fresh copy at a time goes beside it, in case it was lost. [The reasons](../work-belongs-to-the-run.md#a-late-read). A scan's request [now stays without a limit](../a-slow-store-is-no-fault.md).

**Test.** `crates/connectors/src/store/s3/overdue.rs`, and `tests/faults/test_standstills.py::test_a_store_that_needs_longer_than_the_timeout_for_an_object_gets_to_finish_it`.

**Cost.** An overdue read has two requests open, and one probe every 10 s. A submission's reads are still dropped after 10 s.
