# G6: A death in a slow load throws away every worker's half-read splits

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** Two deaths in a load on 16 workers made the survivors fetch half of what they had read again.

**Cause.** Only a whole split was kept, and a worker reads several at once. The end of an epoch cancelled their requests, and dropped the answers.

**Fix.** A split's requests and answers belong to the run until it is read to the end. The next epoch gives it to the same worker. [The reasons](../a-slow-store-is-no-fault.md#reads-outlive-the-epoch).

**Test.** `tests/faults/test_slow_store.py::test_no_survivor_loses_a_read_to_the_end_of_an_epoch`, and `crates/connectors/src/store/s3/answers.rs`.

**Cost.** Up to a sixteenth of a worker's memory during a load, which is given up when room is short. A begun split is decoded again. A worker that the next epoch does without goes on with its requests for up to 20 s.
