# H11: Runs that each fit alone stay paused on an idle cluster

**State:** open. **Against:** P46.

**How it showed.** A run that fits its workers is paused for good because other runs were there at the same time. A
workflow finishes on two workers of 512 MiB, as the control shows. Four analysts then submit it at once. Some of the
runs are paused with `too little room`. The others finish, the cluster is idle, and the paused ones stay paused.

**Cause.** `Claim::resize` in crates/runtime/src/executor/allowance.rs gives `NoRoom` to the largest of all runs on a
full worker, whether or not it would fit alone. `RunRecord::outgrow` in crates/protocol/src/record.rs then pauses it
until the cluster's total memory grows. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/run-stays-paused-after-its-neighbours-end.py`, which is expected to fail:
`scripts/known-bugs H11`. Only `--memory` is not the default. A larger budget takes larger runs.
