# H22: Asking for a run's tables blocks all submissions

**State:** open. **Against:** P77.

**How it showed.** Thirty reads of a finished run's `tables` keep every thread of a worker for a minute, with no run to
cancel. A workflow of 10 kB takes about 4 s to compile, which is well within the dry run's limit, and its run finishes.
Each `GET /v1/runs/ID/tables`, and each `why`, compiles it again in the worker. After 30 such requests to each worker,
whose clients hang up, the run is deleted. Another analyst's tiny run is then not even accepted for over a minute. One
token may have 512 requests in progress at each worker.

**Cause.** crates/frontend/src/outline.rs, `Worker::tables`, calls `Definition::compile` for each request, on a compute
thread that it cannot give up, and keeps nothing. crates/frontend/src/explain.rs, `plan_of`, does the same. The work is
charged to the run's owner, and not to the caller, and goes on when the client or the run is gone. The cause comes from
reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/reading-a-runs-tables-stops-the-workers.py`, which is expected to fail:
`scripts/known-bugs H22`. No setting is needed. A worker with more threads takes more requests.
