# N: A worker that spills kept 20 MiB more than before

**State:** fixed. **Against:** P75.

**How it showed.** `ledger` on workers with 128 MiB peaked at 103 to 126 MiB, and on a busy host at up to 143, where it had taken 94 to 98.

**Cause.** Since calls to a disk have deadlines, a spill is read and written on one of a dozen other threads. Its buffer was allocated or
freed there. Each thread keeps free memory for itself, and an idle one gives none back.

**Fix.** The caller allocates and frees the buffer (`host/watched/mod.rs`). The peak was then 95 to 101 MiB.

**Test.** `test_a_run_that_would_like_far_more_keeps_within_the_budget` in `tests/test_memory.py`, unchanged. Without the fix it fails only at times.

**Cost.** None known.
