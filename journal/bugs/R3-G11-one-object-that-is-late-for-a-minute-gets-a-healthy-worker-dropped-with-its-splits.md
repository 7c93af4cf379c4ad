# G11: One late object gets a healthy worker dropped with its splits

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** One row group got no answer for 75 s. After 60 s the epoch ended, the worker that had asked was left out, and all that it had read was fetched again.

**Cause.** A read gave up after a minute, and whoever reported that was blamed.

**Fix.** A run's scan does not give up. Its worker is left out only if another has done the very same read, and it still cannot. [The reasons](../a-slow-store-is-no-fault.md#a-second-opinion).

**Test.** `tests/faults/test_slow_store.py::test_an_object_that_nobody_can_read_is_no_workers_fault`, `test_a_worker_that_alone_cannot_read_an_object_is_left_out` and `test_a_store_that_serves_nobody_for_a_while_ends_no_epoch`.

**Cost.** A worker with a late read has another try it every 10 to 20 s. `Start::awaits_store` and `Probe::late_bytes` are new fields.
