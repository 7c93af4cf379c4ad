# H8: a folder whose files were all replaced under new names pauses a run for ever, as a missing mount

**State:** fixed. **Found by:** the round's opening check of stalls.

**How it showed.** With one of four files replaced the run failed, as it should. With all four it stayed `paused`, asking whether
the folder was mounted.

**Cause.** `Probe::check` takes a folder without any of the run's files for a missing mount, even if it has others, and
`unreadable::note` retries without a bound.

**Fix.** A file also counts as removed if its name, or that of its partition, is gone from a folder that holds other data files
(`Probe::is_replaced`). Markers, notes and empty files are none. As for any change, the run fails only if no worker can read the
file, and most machines find that. An empty or absent folder may be a missing mount, so it still pauses the run.

**Taken back.** A half-copied folder looks the same, so [a missing file now always pauses](R2-N-lake-an-empty-log-folder-fails-a-run.md).

**Test.** `test_a_folder_that_is_written_anew_under_other_names_pauses_the_run_until_its_files_are_back` in `tests/faults/test_standstills.py`.

**Cost.** A run fails if no machine has its mount, and most have stray data files in the bare mount point. A fork goes on from it.

**Attempts that failed.** None.
