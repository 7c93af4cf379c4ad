# B5: A damaged blob spoilt every later backup

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** A blob was cut to no bytes. Later backups succeeded, and `--keep 1` removed the last that could be restored.

**Cause.** A blob's name was taken for proof of its contents.

**Fix.** A backup reads back each blob that it counts on, and copies again whatever does not match its digest.

**Test.** `tests/test_backup_commits.py::test_a_backup_mends_every_damaged_blob_that_it_needs`.

**Cost.** Each backup reads all that it names from the place. It still writes only what is new.
