# C4: Memory is not counted for the groups of settled rows

**State:** fixed. **Against:** P7, P75, P77.

**How it showed.** The groups of settled rows take memory that nothing counts or limits, and kill the workers of a run
that fits. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 450,000 policies, over the
claims above a cutoff that moves. With `skip-settled-rows` off it finishes within the budget. With the default rules,
the first pass takes the workers beyond three times their budget. The test stands in for the kernel, and kills a worker
at that size.

**Cause.** `PassLane::take` and `Pass::finish` in crates/operators/src/skipping/pass.rs put every settled row into
`PartialGroups`, and keep all groups in `Remainder::groups`. `Pass::crowded` limits their number, to one for eight rows,
and nothing limits their bytes: `room` covers only the copies of rows in doubt. `make_pass` in
crates/runtime/src/executor/skipping.rs gives a pass no `Claim` and no supervisor, as a lane has. A pass also lacks the
check `is_too_wide` that `Aggregate::add` makes of its arguments.

**Fix.** All that skipping allocates in an epoch on a worker is charged to one account
(crates/runtime/src/executor/skipping.rs): boxes, samples, proofs, copies and settled groups. It may have a quarter of
the budget, and is the first to be stopped if the worker passes its own. The pass then ends at its next check, which
comes with each aggregate call, and the epoch runs all rows from then on. The run loses no epoch. The test's peak is 353
MiB, and 285 without skipping.

**Test.** `tests/hostile/cases/optimizing/settled_groups_too_large_to_keep.yaml`

**Cost.** A run whose skipping would take over a quarter of a worker skips nothing there for the rest of the epoch, in
any of its stages. The time is not measured.
