# C10: Memory is not counted for `max` of a shared text in many groups

**State:** fixed. **Against:** P75, P77.

**How it showed.** `max` of a joined text, by claim, kills a worker instead of pausing the run. Claims are joined to 64
regions' terms of 20 kB each, and grouped by claim with `max(terms)`, which is the usual way to carry a column through a
GROUP BY. Each group gets its own copy of the text, but the aggregate claims almost nothing, and the worker grows until
it is killed. The same happens with a column of bytes, or with a CASE of long constants.

**Cause.** crates/operators/src/aggregate/mod.rs, `long_bytes`, estimates a row's text as `column.bytes() /
column.rows()`, which is next to nothing for a dictionary or a constant, and it leaves out columns of bytes altogether.
`Call::held_bytes` in call.rs counts 8 bytes a group, and never asks the accumulator
(crates/functions/src/aggregates/extreme/text.rs) what it holds.

**Fix.** The copies are charged to their run, by [the general count of memory](../counting-memory.md). Their buffer is
sized before it grows, and so is the result.

**Test.** `tests/hostile/cases/memory/max_of_a_shared_text.yaml` and `max_of_shared_bytes.yaml`.

**Cost.** Such a run is paused. Sharing the text among the groups would not let it finish, as each partial group is
written out when it is sent.
