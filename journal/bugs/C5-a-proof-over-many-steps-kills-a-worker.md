# C5: Memory is not counted for a proof over many steps

**State:** fixed. **Against:** P7, P75, P77.

**How it showed.** The proof over one batch holds the results of all steps at once, for rows that a filter has dropped,
and kills a worker. Two workers have 512 MiB each. A cutoff keeps one claim in 150, and those go through a model of 16
layers with 160 numbers each. With `skip-settled-rows` off the run finishes well within the budget. With the default
rules, the first pass takes a worker beyond three times its budget. The test stands in for the kernel, and kills it at
that size.

**Cause.** `Proof::visit` in crates/operators/src/skipping/proof.rs. A filter only narrows a mask, so each later
`Action::Project` is evaluated for the whole batch, at both ends, and its result is held while its readers are visited.
`Proof::bytes`, which `MOST_BYTES_PER_ROW` limits, counts only the arguments of aggregates. The budget in
crates/columns/src/eval/budget.rs starts afresh with each step, and a pass has no `Claim` (`make_pass` in
crates/runtime/src/executor/skipping.rs).

**Fix.** A proof is charged to the account of [C4](C4-settled-groups-kill-the-workers.md), and checks it at each
operator and each step of an expression. The test's peak is 414 MiB, and 237 without skipping.

**Test.** `tests/hostile/cases/optimizing/proof_over_many_steps.yaml`

**Cost.** See [C4](C4-settled-groups-kill-the-workers.md).
