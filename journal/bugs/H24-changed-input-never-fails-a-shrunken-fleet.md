# H24: A changed input never fails a run once most machines are drained

**State:** open. **Against:** P58.

**How it showed.** Once over half of a fleet's machines have been drained, a changed input never fails a run. A fleet
had five machines. Three were taken away as docs/operations.md says, with `baton drain`. A run's file is then rewritten.
Both machines of the fleet find it changed, but the run stays `running`, and begins one epoch after another. In the
control, which has never had other machines, it fails at once. A fleet whose machines have been replaced under new names
comes to the same.

**Cause.** `certain_error` in crates/inputs/src/inquiry.rs needs `machines(&members).div_ceil(2)` witnesses, and
`members` includes the workers that were drained, which stay listed for good. The cause comes from reading the code, and
may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/changed-input-never-fails-a-shrunken-fleet.py`, which is expected to fail:
`scripts/known-bugs H24`. `BATON_CACHE_DISK=0` only makes sure that the restarted workers read the file again.
