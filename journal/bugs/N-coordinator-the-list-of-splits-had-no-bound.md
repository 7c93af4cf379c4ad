# N: The coordinator's list of splits had no bound

**State:** fixed. **Against:** P75, P77, P96.

**How it showed.** A workflow with 100 inputs over `synthetic:claims=1000000000000` filled its coordinator.

**Cause.** A split had 64 MiB at most, so those inputs had 80 million, and the coordinator lists them all.

**Fix.** Splits grow where all that a run reads before the loop, or in one version, would otherwise have over about
131,000 of them (`MOST_SPLITS` in `crates/coordinator/src/splits.rs`).

**Test.** `tests/hostile/cases/evaluating/a_hundred_endless_inputs.yaml`.

**Cost.** A run that reads over 8 TiB has splits of over 64 MiB. Not measured.
