# K32: a wide run's first attempt can crash many workers at once

**State:** open. **Found by:** [the design of the quarantine](../a-run-that-crashes-workers.md#what-is-not-covered). **Against:** P78.

**How it showed.** With a library that aborts whoever plans a given workflow, all five workers died before the run was paused. No workflow
is known that does so without such a library. Under a hard limit on memory [a large state](R2-H12-a-large-state-takes-a-worker-far-past-its-budget.md) could, which is fixed.

**Cause.** All of a run's workers plan and evaluate it at the same time, in their own processes.

**Fix.** None. A trial on one worker would miss a crash in a later iteration, so it takes a process for each run. `baton up` restarts the
nodes that are down when it is run again, as its contract says.

**Test.** `test_the_first_attempt_of_such_a_run_costs_two_workers_at_most` in `tests/faults/test_quarantine.py` is expected to fail.

**Cost.** None, as there is no fix yet.
