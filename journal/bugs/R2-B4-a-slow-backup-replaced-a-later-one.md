# B4: A slow backup replaced a later one

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** Two backups overlapped, both said "backup 1", and the older stayed.

**Cause.** The number came from a listing at the start, and the root was written over whatever was there.

**Fix.** A root is only ever created. A backup that finds its number taken reads the cluster again and takes the next, so a higher number is never
older. A lock whose renewal took longer than its lease counts as lost, and is checked after the root too.

**Test.** `tests/test_backup_commits.py::test_a_backup_that_is_overtaken_replaces_none_and_is_no_older`.

**Cost.** A second pass for the slower one. A folder needs hard links, and a bucket `If-None-Match`.

**Rejected.** To take the next free number at the end would make the older contents the newest backup.
