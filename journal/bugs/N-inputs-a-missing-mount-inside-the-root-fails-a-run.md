# N: A missing mount inside the data root fails a run, if its mount point is absent

**State:** open. **Against:** P14, P59.

**How it showed.** An input's folder was a dangling link, as into a disk that is not mounted, and the data root also held the stream's
folder. All three machines restarted like that, and the run failed for good with "it is no longer in". So it did where the folder
itself was absent, as under an automounter that is not running. Its saved versions stayed. It is no failure while any machine that
answers can read the file, or if the mount point is an empty folder. Commit ae3bbdf does the same.

**Cause.** `absence` in `connectors/src/store/folder/mod.rs` goes up to the nearest folder that exists, and takes the file for
removed if that has anything in it.

**Fix.** None has been tried. It should do to look only at the file's own folder. A run whose input folder has really been removed
would then be paused, as one whose folder has been emptied is. An input that is a single file, and a link into such a disk, needs
a look at the link too.

**Test.** `tests/faults/test_inputs.py::test_a_run_waits_too_if_the_missing_mount_is_a_folder_in_its_data_root`, which is
expected to fail.
