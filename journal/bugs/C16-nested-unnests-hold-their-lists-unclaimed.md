# C16: Memory is not counted for nested `unnest` steps

**State:** fixed. **Against:** P75, P77.

**How it showed.** A chain of `unnest(range(...))` steps kills a worker. Each of 40 steps unnests a series of ten
million numbers, which is within the limit for one value. A lane runs its operators depth first, so every step's list is
alive while the steps after it run. None of that is claimed, the run is not paused, and the worker is killed.

**Cause.** crates/operators/src/unnest.rs, `Unnest::push`, and `Project::push` in rowwise.rs hold a whole result while
they call `Downstream::emit`, and report nothing in `held_bytes`. The budget in crates/columns/src/eval/budget.rs is for
one evaluation, and ends before the next operator begins.

**Fix.** The lists are charged to their run, by [the general count of memory](../counting-memory.md), and `unnest`
checks for room before it makes its positions. The run is paused.

**Test.** `tests/hostile/cases/memory/nested_unnests.yaml`, and
`tests/test_memory.py::test_a_worker_that_passes_its_budget_stops_only_the_runs_that_fill_it`.

**Cost.** None but that of the count.
