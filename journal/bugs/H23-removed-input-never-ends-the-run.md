# H23: A run whose only input is deleted never ends

**State:** open. **Against:** P44, P58.

**How it showed.** A run whose only input file has been deleted says `running` for ever. The input is the one file
`claims.parquet` in the data root. The run is paused, the file is deleted, the workers restart, and the run is resumed.
Every machine sees that the file is gone. If the data root has any other entry, as in the control, the run fails at
once. If it has none, the run stays `running` with "is it mounted?", and begins one epoch after another. The folder is
the very one that was listed at submission, with the same device and inode, so it is no missing mount.

**Cause.** crates/connectors/src/store/folder/ calls a missing file a removal only if its folder has something else in
it. Otherwise the error `is_local`, and `certain_error` in crates/inputs/src/inquiry.rs counts no witness. The cause
comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/removed-input-never-ends-the-run.py`, which is expected to fail: `scripts/known-bugs
H23`. `BATON_CACHE_DISK=0` only makes sure that the restarted workers read the file again.
