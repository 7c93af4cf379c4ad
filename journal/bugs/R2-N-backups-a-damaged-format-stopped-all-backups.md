# N: One bad bit of a root's format stopped every backup

**State:** fixed.

**Found by.** The review of the fix for B11.

**How it showed.** Every later backup failed with "written by a later release".

**Cause.** The format was believed before the checksum, which left it out.

**Fix.** The checksum covers it. A root whose checksum fits this release's format, but which names another, is damaged.

**Test.** `tests/test_backup_commits.py::test_a_damaged_format_does_not_pass_for_that_of_a_later_release`.

**Cost.** None.
