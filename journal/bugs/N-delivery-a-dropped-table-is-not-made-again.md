# N: A PostgreSQL table that was dropped in mid-run was not made again

**State:** fixed. **Against:** P65.

**How it showed.** Delivery waited for ever with `relation does not exist`, although the documents say that a table is made
if it is not there.

**Cause.** Tables were made only before a run's first version.

**Fix.** They are looked for before each page of versions.

**Test.** `tests/test_postgres.py::test_a_table_that_is_dropped_in_mid_run_is_made_again`.

**Cost.** A few small statements more for each page.
