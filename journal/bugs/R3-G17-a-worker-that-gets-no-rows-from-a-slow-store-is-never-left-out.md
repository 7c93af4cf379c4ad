# G17: a worker that gets no rows from a slow store is never left out

**State:** fixed where the worker hears nothing at all; open where its listings are answered. It came with [patient reads](../a-slow-store-is-no-fault.md). **Found by:** an independent check of those.

**History.** The store answers each read of rows after 12 s, and one worker's never. The other workers finish, and the run waits in its first epoch.

**Control.** If every worker gets its rows after 12 s, the run ends in 17 s. In the script's one run the reason named another worker than the unlucky one, which was not explained.

**Cause.** A scan's read ends only once another worker has done the same. That second opinion is given up after 10 s, both by its asker (inputs/inquiry.rs) and by the worker that reads, as the read is no run's (connectors/probe.rs).

**Fix.** A worker that is cut off has only one byte read. For any other that would be no proof, as a store that is merely slow gives one byte soon. Both limits would have to grow with the late read's age, which was not tried for lack of time.

**Test.** `tests/faults/test_slow_store.py::test_a_worker_that_is_cut_off_from_a_slow_store_is_left_out`; and `scripts/known-bugs G17`, which is expected to fail.
