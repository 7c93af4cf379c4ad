# S3: `refresh` went on copying a run that had become restricted

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** An outsider's run refreshed another's sink. That run came to read a restricted folder, and the outsider got those rows.

**Cause.** A refresh dropped the sources that its check had found.

**Fix.** They are added to the run's record in the write that records the refresh. So the run closes to the outsider before it saves such a row.

**Test.** `tests/test_inherited_rights.py::test_a_run_closes_when_a_refresh_brings_it_restricted_rows_of_another`.

**Cost.** Its owner may lose access to the run, which goes on.
