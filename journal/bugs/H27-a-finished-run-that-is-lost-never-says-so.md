# H27: A finished run that is lost for good never says so

**State:** open. **Against:** P21.

**How it showed.** A finished run's files are lost, and it cannot be computed again. Its readers are told for ever that
it will be. A run has finished. All copies of its files go out of reach, and its input has changed since. The replay
fails, as it must. But `baton status` says `finished` with no reason, and `baton results` says `if no other worker does,
they are computed again`. With `--follow` it waits for ever, and has the run computed again over and over, each time in
a new epoch. Nothing tells the user that the input has changed, or that a disk must be brought back. The control is the
same loss with the input intact, from which the run recovers. All settings are the default ones.

**Cause.** `RunRecord::give_up_replay` (protocol/src/record.rs) drops the error of a run that has stopped, and clears
`missing`. The next read finds no trace of the attempt, and `note_miss` (frontend/src/pages.rs) begins another. The
cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-finished-run-that-is-lost-never-says-so.py`, which is expected to fail:
`scripts/known-bugs H27`.
