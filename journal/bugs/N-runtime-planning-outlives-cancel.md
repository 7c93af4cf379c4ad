# N: Planning could take minutes, and went on after `cancel`

**State:** fixed. **Against:** P77, P96.

**How it showed.** A chain of 1,989 steps, each with a scalar subquery, was accepted. Each worker then planned it for
over a minute on one thread, and went on after the run was cancelled.

**Cause.** Finding the columns that an operator's readers use took cubic time in the length of such a chain
(`crates/operators/src/coalesce.rs`). The dry run compiles the operators of another plan, which was quick. And nothing
told a worker that was still planning that its epoch had ended.

**Fix.** That search now takes [linear time](N-submission-the-hosts-load-decides-on-a-long-chain.md), and other work may have the thread before each operator. A worker that
has been planning for a second asks the coordinator whether the epoch goes on, and gives up if not. Planning ahead for a
run that has not begun is given up after 2 s. In a trial by hand, the workers were idle 3 s after a `cancel` in the
middle of planning.

**Test.** `tests/hostile/test_slow_planning.py` cancels such a run, and allows two workers 8 s of processor time after
that. They took 51 s without the fix, and 0.6 s with it. All planning now takes a second or two, so that test would pass if a cancel
stopped none. Three others show that it does, and no host's speed bears on them. In the simulator's story `cancelled_planning`, no
job may begin over 3 s after the cancel. `a_job_that_has_begun_ends_at_a_checkpoint_once_nobody_waits_for_it` (`crates/host`) and
`each_part_of_planning_ends_early_if_nobody_waits_for_it` (`crates/submission`) are for the job that is under way.
`tests/hostile/cases/compiling/long_chain_of_scalar_subqueries.yaml` checks the run's rows.

**Cost.** A workflow that takes over 2 s to compile or to plan may have 2 s of that done twice.
