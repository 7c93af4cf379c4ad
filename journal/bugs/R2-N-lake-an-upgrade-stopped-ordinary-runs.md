# An upgrade stopped ordinary runs over lake tables

**State:** fixed.

**Found by** the review of the fix for A3, which caused it.

**How it showed.** Every run of a42355aa that refreshed an Iceberg table paused for good. So did one over a Delta table with a column `Prämie`.

**Cause.** The two editions could find other values for such columns in some files, and a pin does not say whether it has such files.

**Fix.** The reader refuses those files, so that it gives the earlier edition's values or none. They are:

- an Iceberg file without ids that has a column's name only in other capitals, unless that was another column's name;
- an Iceberg file without ids that has a renamed column, in a table without a name mapping;
- a Delta file whose name for a column differs in capitals beyond ASCII.

**Test.** `tests/faults/test_upgraded_tables.py`, `tests/lake/test_lookups.py::test_other_capitals_that_no_column_has_had_are_refused_in_a_file_without_ids`.

**Cost.** Those files need a name mapping, or to be written again. An earlier run still pauses over a table with defaults, with partition values that the
editions read differently, or, at a refresh, with a column whose name another has had in other capitals.
