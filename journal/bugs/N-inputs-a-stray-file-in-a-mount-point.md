# N: A missing mount fails a run, if its mount point has a stray file in it

**State:** open. **Against:** P14, P59.

**How it showed.** All three machines restarted without the mount of an input's folder. The mount point held one file, `NOT_MOUNTED`.
The run failed for good with "it is no longer in", where it should have waited. Its saved versions stay.

**Cause.** `is_removed` in `connectors/src/store/folder/mod.rs` takes a file for removed
[if its folder holds anything else](N-inputs-a-missing-mount-inside-the-root-fails-a-run.md).

**Until it is fixed.** Keep mount points empty.

**Test.** `tests/faults/test_inputs.py::test_a_run_waits_too_if_the_mount_point_has_a_stray_file` is expected to fail, and was seen to.

**Attempts.** None. A file could count as removed only if another pinned file is still beside it. Then a run whose files have all been
replaced by others would pause, and no longer fail.
