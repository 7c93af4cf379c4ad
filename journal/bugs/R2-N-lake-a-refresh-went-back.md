# A refresh went back to a table's older version

**State:** fixed.

**Found by** a test of a lead.

**How it showed.** A Delta or Iceberg table lost its newest commit, and the next refresh read the older rows in silence.

**Cause.** The newest version that could be seen counted as the table's newest.

**Fix.** A refresh waits while the same table is behind what the run has read (`Snapshot::is_behind`). Delta tells that by its version, and Iceberg by its last
sequence number and the time of its last change. A rollback is a commit, and a table that is made anew has another id, so both are followed.

**Test.** `tests/lake/test_lost_commits.py`.

**Cost.** After a table is restored from a backup, its runs need a fork with `--refresh`. An Iceberg pin of an earlier release has no such note, so the refresh after it is not checked.
