# B1: A copy of a cluster removed the original's backups

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** A copy of a cluster's folder was backed up to the original's place with `--keep 1`, which removed the original's only backup.

**Cause.** A place knew its cluster by the identity alone, which a copy keeps.

**Fix.** A backup's root also has the cluster's *site*, a random number that is drawn anew when the catalog is found at other addresses, and the
catalog's last confirmed batch. It is a cluster's own only if the site is the same and the catalog descends from that batch. The first tells a copy
that was made after the backup, and the second old folders at the same addresses. `--keep` judges each backup that it removes.

**Test.** `tests/test_backup_commits.py::test_a_copy_of_the_folders_cannot_remove_the_originals_backups`,
`tests/faults/test_copies.py::test_another_spelling_of_the_catalog_makes_no_copy`.

**Cost.** One confirmed write after each start of the catalog. A cluster whose catalog moves to wholly new addresses, or whose every folder is put
back from before a backup, needs a new place.

**Left.** A copy on another host, at the very same addresses and made after the newest backup, differs in nothing from an original that was moved.
Whichever makes the next backup keeps the place, and the other is refused.
