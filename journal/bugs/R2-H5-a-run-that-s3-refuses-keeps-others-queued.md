# H5: a run that S3 refuses keeps other large runs queued

**State:** open. **Found by:** the round's opening check of stalls.

**How it showed.** Two workers had room for one large run. S3 answered that run with 403, and one over a local folder stayed
`queued` until the first was cancelled.

**Cause.** `coordinate` keeps its `Reservation` from one failed epoch to the next. `yield_reservation` gives it up only in an
epoch that has saved a version.

**Fix.** None has been tried. The turn should also end between failed epochs.

**Test.** `scripts/known-bugs H5` runs `tests/known_bugs/refused_run.py`, which is expected to fail.
