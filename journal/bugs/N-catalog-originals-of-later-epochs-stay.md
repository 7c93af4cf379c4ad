# N: A recovered run's files of later epochs stayed under its former id

**State:** fixed. **Against:** P54.

**How it showed.** In [an independent check](attempts-check-ins-and-roll-calls.md), a run came back under a recovered id after an old backup. The run that
had taken its id had ended in a lower epoch. The first run's files of later epochs stayed under the former id, also after it was deleted. They went when
the other run was deleted. No row was lost or wrong.

**Cause.** Repair keeps a file of a later epoch than the record's, as that epoch may have begun, or may yet begin.

**Fix.** The run that has taken the id skips those epochs. Once the first run is set aside, its witness raises the other's epoch to the one that it had
reached (`cluster/src/late_records.rs`). The files are then garbage like those of any past epoch, and old ones first wait for every member.
That was [not enough for a run that waits](N-catalog-originals-stayed-beside-a-waiting-run.md), and [its status counted them](N-catalog-skipped-epochs-counted-as-attempts.md).

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_recovered_run_leaves_no_files_behind_if_it_had_reached_a_higher_epoch`, with the other run
cancelled, and with it going on.

**Cost.** If the other run is going, its epoch ends, and it goes on from its checkpoint. If it is paused,
`explain` may have no figures until it goes on.

**Attempts that failed.** One was dropped unbuilt. A new read of the catalog would show that the epoch has not begun. But the other run mostly does the same
work, and may begin that epoch and count on a file of the same name just as it is removed.
