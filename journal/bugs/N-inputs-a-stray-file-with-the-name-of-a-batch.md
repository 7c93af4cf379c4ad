# N: A stray file with the very name of a batch passed for one, and the stream waited

**State:** fixed. **Against:** P45, P48, P59.

**How it showed.** The path was `days/{iteration}/`, and two of four machines had the data. If the others had only an empty file `days/7`, the run
waited for ever for a batch that was complete. If they had `days/1`, it was refused, as the machines `see different files there`. No wrong rows were read.

**Cause.** A machine that has the stream is waited for, and [the earlier fix](N-inputs-a-stray-name-with-a-digit-passes-for-a-batch.md) went by
names alone (`has_stream` in `connectors/src/snapshot.rs`). And the look for `_SUCCESS` inside a file gave an error of the data, with which its machine voted.

**Fix.** Only a folder counts, or a link to one. A file in a batch's place is a batch without `_SUCCESS`, as it is in a bucket. A folder with the name
of a batch still counts even if it is empty, as that is how a copy looks whose batch is arriving.

**Test.** `tests/faults/test_majorities.py::test_a_stray_file_in_a_mount_point_is_not_taken_for_a_stream`, with the names `1` and `2`.

**Cost.** If the true store has a file in a batch's place, the run now waits for that batch's `_SUCCESS`, where it was given an error.

**Attempts that failed.** None.
