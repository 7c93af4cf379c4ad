# N: A recovered run's files of later epochs stay under its former id

**State:** open. **Against:** P54.

**How it showed.** In [an independent check](attempts-check-ins-and-roll-calls.md), a run came back under a recovered id after an old backup. The run that
had taken its id had ended in a lower epoch. The first run's files of later epochs stayed under the former id, also after it was deleted. They go when
the other run is deleted. No row is lost or wrong.

**Cause.** Repair keeps a file of a later epoch than the record's, as the record may be out of date.

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_recovered_run_leaves_no_files_behind_if_it_had_reached_a_higher_epoch` is expected to fail.

**What is left to try.** A new read of the catalog would show that the epoch has not begun. But the other run mostly does the same work, and may begin
that epoch and count on a file of the same name just as it is removed. The removal would have to exclude that.
