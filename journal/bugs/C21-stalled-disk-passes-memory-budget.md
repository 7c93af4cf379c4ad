# C21: Memory is not counted for writes that wait for a stalled disk

**State:** open. **Against:** P75.

**How it showed.** A worker whose disk hangs grows to more than twice its memory budget. Four workers with 256 MiB each
run a workflow with a carried table, and stay within that. Then fsync stops returning on one. The others keep sending it
copies, and it soon takes over 512 MiB, at which the test stops. With a similar workflow it levelled off at 680 MiB and
516 threads. The control is the three other workers.

**Cause.** crates/store/src/local_store.rs: `MAX_WRITING_BYTES` is 256 MiB whatever the budget, is not part of it, and
does not count the buffers that the contents keep alive or the thread that each write blocks (that last part is a
guess). The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/promises/stalled-disk-passes-memory-budget.py`, which is expected to fail:
`scripts/known-bugs C21`.
