# C4: Memory is not counted for the groups of settled rows

**State:** open. **Against:** P7, P75, P77.

**How it showed.** The groups of settled rows take memory that nothing counts or limits, and kill the workers of a run
that fits. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 450,000 policies, over the
claims above a cutoff that moves. With `skip-settled-rows` off it finishes within the budget. With the default rules,
the first pass takes the workers beyond three times their budget. The test stands in for the kernel, and kills a worker
at that size.

**Cause.** `PassLane::take` and `Pass::finish` in crates/operators/src/skipping/pass.rs put every settled row into
`PartialGroups`, and keep all groups in `Remainder::groups`. `Pass::crowded` limits their number, to one for eight rows,
and nothing limits their bytes: `room` covers only the copies of rows in doubt. `make_pass` in
crates/runtime/src/executor/skipping.rs gives a pass no `Claim` and no supervisor, as a lane has. A pass also lacks the
check `is_too_wide` that `Aggregate::add` makes of its arguments. The cause comes from reading the code, and may be
incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/skipping/settled-groups-kill-the-workers.py`, which is expected to fail: `scripts/known-bugs
C4`. Only `--memory` is not the default. A larger budget takes more claims.
