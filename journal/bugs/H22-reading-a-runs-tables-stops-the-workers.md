# H22: Asking for a run's tables blocks all submissions

**State:** fixed. **Against:** P77.

**How it showed.** Thirty reads of a finished run's `tables` keep every thread of a worker for a minute, with no run to
cancel. A workflow of 10 kB takes about 4 s to compile, which is well within the dry run's limit, and its run finishes.
Each `GET /v1/runs/ID/tables`, and each `why`, compiles it again in the worker. After 30 such requests to each worker,
whose clients hang up, the run is deleted. Another analyst's tiny run is then not even accepted for over a minute. One
token may have 512 requests in progress at each worker.

**Cause.** crates/frontend/src/outline.rs, `Worker::tables`, calls `Definition::compile` for each request, on a compute
thread that it cannot give up, and keeps nothing. crates/frontend/src/explain.rs, `plan_of`, does the same. The work is
charged to the run's owner, and not to the caller, and goes on when the client or the run is gone.

**Fix.** The dry run makes the outline of the tables, and the submission keeps it, so `tables` and `why` compile
nothing. `explain` still needs the plan of a run that has ended. It now takes that from the worker's recent plans, or
else plans for one request at a time. That is charged to the caller, and ends when the client hangs up. All compiling
and planning in a worker now gives way, and ends if nobody waits for it, before each query and each rule of the
optimizer (`Supervisor::checkpoint`). Rows are formatted in the caller's share of the threads, too.

**Test.** `tests/hostile/cases/requests/tables_of_a_slow_workflow.yaml`.

**Cost.** The format of a stored submission has changed. The compiling of one query, and one rule of the optimizer, are
still not interrupted. The dry run bounds those to 15 s together.
