# N: A missing mount inside the data root fails a run, if its mount point is absent

**State:** fixed. **Against:** P14, P59.

**How it showed.** An input's folder was a dangling link, as into a disk that is not mounted, and the data root also held the stream's
folder. All three machines restarted like that, and the run failed for good with "it is no longer in". So it did where the folder
itself was absent, as under an automounter that is not running. Its saved versions stayed. It is no failure while any machine that
answers can read the file, or if the mount point is an empty folder. Commit ae3bbdf does the same.

**Cause.** `absence` in `connectors/src/store/folder/mod.rs` went up to the nearest folder that existed, and took the file for
removed if that had anything in it.

**Fix.** A file counts as removed only if its own folder holds other things. For a link, that is the folder which it leads into.

**Test.** `tests/faults/test_inputs.py::test_a_run_waits_too_if_the_missing_mount_is_a_folder_in_its_data_root`.

**Cost.** A run whose input folder has really been removed is now paused, and says which file it needs. It used to fail.
