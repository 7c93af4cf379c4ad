# An upgrade failed a run for another spelling of a uuid

**State:** fixed.

**Found by.** A review of [the fix for spellings](R2-N-postgres-other-spellings-matched-nothing.md).

**How it showed.** A run of ab9d6347 grouped uuids with texts, one of them in capitals. After the upgrade it failed for good.

**Cause.** The check of spellings counted as no change of meaning, as it changes no value. But it makes an error of a row that had an answer.

**Fix.** In a run of that edition the check pauses the run, with the reason that any change of meaning gives. A run without such a row goes on.

**Test.** `tests/faults/test_upgraded_postgres.py::test_a_run_pauses_at_a_spelling_that_its_release_has_counted`.

**Cost.** The reason does not quote the row. A row that a later condition would drop pauses the run too.
