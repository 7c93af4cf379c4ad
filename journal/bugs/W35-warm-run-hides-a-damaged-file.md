# W35: A damaged file failed a cold run, and not a warm one

**State:** fixed. **Against:** P8, P14.

**How it showed.** A column that could only break ties was damaged. The workflow failed on a fresh cluster, and finished
after another had prepared the same table without that column.

**Cause.** Such columns are decoded only to be checked, and a prepared table's fingerprint left them out.

**Fix.** The fingerprint of a scan's rows has the contents of its checked columns. So a table is found only if they were
decoded when it was made.

**Test.** `tests/test_caches.py::test_a_prepared_table_does_not_hide_damage_in_a_column_that_only_breaks_ties`.

**Cost.** Workflows that check different columns no longer share prepared tables. They still share cached columns.

**Attempts that failed.** The first fix took the checked columns from the plan's graph, and changed nothing: that is the
graph before any rule has run, in which none is checked. The scan had the same mistake, so it skipped a checked column
if only some of its tables were cached. A stage's source now names them.
