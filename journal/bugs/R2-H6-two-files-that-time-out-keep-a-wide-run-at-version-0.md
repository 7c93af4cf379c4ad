# H6: a few files that keep timing out in S3 keep a wide run at version 0

**State:** open. **Found by:** the round's opening check of stalls.

**How it showed.** Two objects of forty answered only every third request. A run on 20 workers began a new epoch every 20 s, and
saved nothing.

**Cause.** A read from S3 is given up after 15 s, which is two timeouts. That ends the epoch of all workers, and what the split
had fetched is thrown away.

**Fix.** None has been tried. The one read should be repeated within its epoch.

**Test.** `scripts/known-bugs H6` runs `tests/known_bugs/files_that_time_out.py`, which is expected to fail.
