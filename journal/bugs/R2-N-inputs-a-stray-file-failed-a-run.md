# N: A stray file in a bare mount point failed a run

**State:** fixed; files that are renamed in the data root itself pause a run, and no fix is possible.

**Found by:** the review of the fix for H8.

**How it showed.** A share was lost, its mount point held an unrelated CSV file, and the run failed where a42355aa paused it.

**Cause.** Any data file counted as a replacement of the pinned one.

**Fix.** Only a file of the same format counts, and none in the data root itself.

**Why the root stays so.** `test_a_data_root_that_is_written_anew_pauses_the_run_until_its_files_are_back` and `test_an_unrelated_file_in_a_bare_mount_point_fails_no_run` do the same thing: they rename the root's only file. One means a rewritten folder and the other a lost mount,
so no listing can satisfy both. A pause can be undone and a failure cannot.

**Test.** `tests/faults/test_standstills.py::test_an_unrelated_file_in_a_bare_mount_point_fails_no_run`.

**Cost.** A file of that format in a bare mount point below the root still counts, as a rewritten folder looks just so.
