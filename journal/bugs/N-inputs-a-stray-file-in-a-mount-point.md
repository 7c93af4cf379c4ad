# N: A missing mount fails a run, if its mount point has a stray file in it

**State:** fixed. **Against:** P14, P59.

**How it showed.** All three machines restarted without the mount of an input's folder. The mount point held one file, `NOT_MOUNTED`.
The run failed for good with "it is no longer in", where it should have waited. Its saved versions stayed. In the same way, a batch
was refused for good if it had a link into such a mount point.

**Cause.** A file was taken for removed [if its folder held anything else](N-inputs-a-missing-mount-inside-the-root-fails-a-run.md).

**Fix.** It counts as removed only if its folder still holds something that the run has seen there: another pinned file of any of its
inputs, in or below that folder, or the `_SUCCESS` of its batch. The coordinator names up to 256 of those when it has the workers try the
read again (`connectors/src/store/folder/absence.rs`). A link counts as dangling only if it leads into its own folder.

**Test.** `tests/faults/test_inputs.py::test_a_run_waits_too_if_the_mount_point_has_a_stray_file`, and
`a_name_that_can_never_be_read_is_the_inputs_fault` in `crates/connectors/tests/inputs/folders.rs`.
`test_the_removal_of_an_inputs_only_file_is_an_error_if_its_folder_is_surely_there` shows that real removals still fail a run.

**Cost.** A run is now paused, and names the file that it needs, if all the files that it knows in a folder are gone and others are there.
So it is if a batch has a link to a removed file in another folder. Both used to fail. A message between workers has changed.
A file in a mount point that has the very name of a pinned one is still taken for that file, changed.

**Attempts that failed.** None.
