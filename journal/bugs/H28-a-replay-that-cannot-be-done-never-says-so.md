# H28: A replay that needs a removed batch never says so

**State:** open. **Against:** P21.

**How it showed.** Saved versions are lost, and the batch that they need is gone. The run says `running` for ever, and
never pauses. A run over a stream has saved versions 1 to 4. Batches 2 and 3 are removed, as a retention policy would
(batch 1 stays, since it gives the columns to every new submission). Then all copies of the run's checkpoint go out of
reach. The run begins to compute its versions again, and waits for `_SUCCESS` in days/2/ as if that batch were still to
come. It stays `running`, holds its workers, says that the versions "are being computed again", and names no worker
whose disk would help. The control is the same loss with all batches in place, from which the run recovers. All settings
are the default ones.

**Cause.** `await_batches` (coordinator/src/streams.rs) does not know that an epoch is a replay, so a batch of a version
that is already saved is awaited like a new one, and `Replay::end` is never reached. The cause comes from reading the
code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-replay-that-cannot-be-done-never-says-so.py`, which is expected to fail:
`scripts/known-bugs H28`.
