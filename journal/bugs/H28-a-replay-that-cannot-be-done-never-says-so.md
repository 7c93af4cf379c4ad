# H28: A replay that needs a removed batch never says so

**State:** fixed. **Against:** P21.

**How it showed.** Saved versions are lost, and the batch that they need is gone. The run says `running` for ever, and
never pauses. A run over a stream has saved versions 1 to 4. Batches 2 and 3 are removed, as a retention policy would
(batch 1 stays, since it gives the columns to every new submission). Then all copies of the run's checkpoint go out of
reach. The run begins to compute its versions again, and waits for `_SUCCESS` in days/2/ as if that batch were still to
come. It stays `running`, holds its workers, says that the versions "are being computed again", and names no worker
whose disk would help. The control is the same loss with all batches in place, from which the run recovers. All settings
are the default ones.

**Cause.** A replay waited for the batch of a saved version as if that were still to come.

**Fix.** A replay that finds no such batch gives up its workers and pauses. The reason names the batch, and the workers that may have a
copy. The run goes on by itself when either is back. If what is gone is a pinned input, only an epoch can tell that it is back, so that
is tried after 5 s, and then twice as late each time.

**Test.** `tests/faults/test_pauses.py::test_a_replay_that_lacks_a_batch_pauses_until_that_is_back`

**Cost.** None known.
