# C12: Memory is not counted for the query in `until`, which has no limit of time either

**State:** fixed. **Against:** P75, P77.

**How it showed.** A forgotten join condition in `until` kills the coordinator, or takes one of its threads for good.
The same query that pauses a run with `too little room` as a step has no limit at all in `loop.until`. 1. A window over
a cross join of a state table of 20,000 rows grows until the worker is killed. 2. `count(*)` over a cross join of three
such tables goes on after `baton cancel` and `baton delete`. Only a restart of the worker gets the thread back. After
three such cancelled runs, two workers of two threads accepted no submission.

**Cause.** crates/runtime/src/executor/until.rs, `run_until`, drives its lanes without `Lane::supervise`, and collects
all their output in a plain vector. So nothing is claimed, the thread is not offered, and the end of the epoch is not
noticed.

**Fix.** A lane can no longer be made without a supervisor, which is now an argument of `Program::lane`. So the lanes of
`until` claim what their operators hold, give way to other work, and end with the epoch. The tables between its stages
are claimed too.

**Test.** `tests/hostile/cases/evaluating/window_over_a_cross_join_in_until.yaml` and `endless_until.yaml`.

**Cost.** The tables inside `until` are not spilled, so a query there that does not fit in memory pauses the run,
although it might finish as a step. The time was not measured.
