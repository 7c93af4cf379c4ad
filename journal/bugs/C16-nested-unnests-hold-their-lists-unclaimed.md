# C16: Memory is not counted for nested `unnest` steps

**State:** open. **Against:** P75, P77.

**How it showed.** A chain of `unnest(range(...))` steps kills a worker. Each of 40 steps unnests a series of ten
million numbers, which is within the limit for one value. A lane runs its operators depth first, so every step's list is
alive while the steps after it run. None of that is claimed, the run is not paused, and the worker is killed.

**Cause.** crates/operators/src/unnest.rs, `Unnest::push`, and `Project::push` in rowwise.rs hold a whole result while
they call `Downstream::emit`, and report nothing in `held_bytes`. The budget in crates/columns/src/eval/budget.rs is for
one evaluation, and ends before the next operator begins. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/nested-unnests-hold-their-lists-unclaimed.py`, which is expected to fail:
`scripts/known-bugs C16`. Default settings hit it alike with a longer chain, as each step adds about 100 MB for each
lane.
