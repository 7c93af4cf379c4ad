# B11: A damaged list of runs stopped every later backup

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** One byte of the newest backup's list changed. Every `backup` failed, also after the advice was followed.

**Cause.** That list alone said whose the place was.

**Fix.** The root says so, with a checksum, and the newest that can be read decides. A damaged backup does not count for `--keep`. One whose owner is
unknown is named and never removed, and neither is any blob that it may name.

**Test.** `tests/test_backup_commits.py::test_a_damaged_backup_stops_no_later_one_and_does_not_count_as_kept`.

**Cost.** No blob is freed until a damaged root is removed by hand.
