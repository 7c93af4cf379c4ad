# N: A backup amid an upgrade lacked a file, and every later backup failed for it

**State:** fixed.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** A stream failed on upgraded workers, and an older one answered `backup`. In the restored cluster every backup failed.

**Cause.** 9380a67a wrote the digests of a failed iteration's batches below feature level 12, and backups demanded that file, though only previews
need it.

**Fix.** It is written from level 12 on, and a backup takes it if it is there.

**Test.** None any more, as those releases can no longer meet this one (`tests/faults/test_turned_away.py`).

**Cost.** An iteration of a stream that fails amid an upgrade needs `--refresh` to be previewed.
