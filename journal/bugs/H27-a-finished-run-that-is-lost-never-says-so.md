# H27: A finished run that is lost for good never says so

**State:** fixed. **Against:** P21.

**How it showed.** A finished run's files are lost, and it cannot be computed again. Its readers are told for ever that
it will be. A run has finished. All copies of its files go out of reach, and its input has changed since. The replay
fails, as it must. But `baton status` says `finished` with no reason, and `baton results` says `if no other worker does,
they are computed again`. With `--follow` it waits for ever, and has the run computed again over and over, each time in
a new epoch. Nothing tells the user that the input has changed, or that a disk must be brought back. The control is the
same loss with the input intact, from which the run recovers. All settings are the default ones.

**Cause.** The error of a stopped run's replay was dropped. The next reader found no trace of the attempt, and began another.

**Fix.** The record keeps the error, with [a condition](H10-a-run-paused-for-room-ignores-returning-workers.md). The run stays as it
has ended. Its readers are told why they wait, and so is whoever asks for the status of a finished or cancelled run. It is
computed again when the condition holds, or after `baton resume`, which a run that has ended now accepts in this one case. A copy
that comes back ends the wait too. If no worker sees an input, the attempts come after 5 s, and then twice as late each time.

**Test.** `tests/faults/test_pauses.py::test_a_finished_run_that_cannot_be_computed_again_tells_its_readers`

**Cost.** Until the run is mended or deleted, the reconcilers keep looking for the lost file. An input that had changed and has been
put right is no longer found by the next reader: that takes `baton resume`.
