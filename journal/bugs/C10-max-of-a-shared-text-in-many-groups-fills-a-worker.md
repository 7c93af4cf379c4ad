# C10: Memory is not counted for `max` of a shared text in many groups

**State:** open. **Against:** P75, P77.

**How it showed.** `max` of a joined text, by claim, kills a worker instead of pausing the run. Claims are joined to 64
regions' terms of 20 kB each, and grouped by claim with `max(terms)`, which is the usual way to carry a column through a
GROUP BY. Each group gets its own copy of the text, but the aggregate claims almost nothing, and the worker grows until
it is killed. The same happens with a column of bytes, or with a CASE of long constants.

**Cause.** crates/operators/src/aggregate/mod.rs, `long_bytes`, estimates a row's text as `column.bytes() /
column.rows()`, which is next to nothing for a dictionary or a constant, and it leaves out columns of bytes altogether.
`Call::held_bytes` in call.rs counts 8 bytes a group, and never asks the accumulator
(crates/functions/src/aggregates/extreme/text.rs) what it holds. The cause comes from reading the code, and may be
incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/max-of-a-shared-text-in-many-groups-fills-a-worker.py`, which is expected to fail:
`scripts/known-bugs C10`. Default settings hit it alike: a million claims need 20 GB here, and the need grows with the
claims.
