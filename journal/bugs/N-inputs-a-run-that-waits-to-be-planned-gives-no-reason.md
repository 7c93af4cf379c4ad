# N: A run that waited to be planned behind a silent bucket gave no reason

**State:** fixed. **Against:** P44.

**How it showed.** In the scene `s3`, a run began on a worker that had just been cut off from the store. It said `running`, with no
reason, for 17 s.

**Cause.** [Other runs' requests](N-inputs-a-silent-bucket-holds-a-run.md) held the worker's compute threads, and planning needs one.
A worker said what it waited for only once it had planned the run.

**Fix.** It now says so while it plans, too (`runtime/src/executor/hindrance.rs`).

**Test.** `tests/test_s3.py::test_a_run_gets_past_the_silent_requests_that_hold_a_workers_threads_or_says_why`. Since short runs go first, only a long one waits.

**Cost.** None known. The run still waits for up to about 20 s.
