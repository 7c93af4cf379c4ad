# N: A map's key of the wrong type was found only in the run

**State:** fixed. **Against:** P11.

**How it showed.** For a map with `INT` keys, `m[1]` was refused at submission, since 1 is a `BIGINT`. But `m[1000000]` was accepted, and failed the run.

**Cause.** The trial of a call at submission leaves out large numbers, which may be sizes.

**Fix.** It compares the type of a number with that of the map's keys (`sql/src/lower/trial.rs`).

**Test.** `test_a_large_key_of_another_type_is_refused_at_submission` in `tests/test_functions.py`, which fails without the fix.

**Cost.** None.

**Attempts that failed.** None.
