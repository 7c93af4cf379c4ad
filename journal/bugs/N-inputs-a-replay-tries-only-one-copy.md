# N: A replay without a majority tries only its coordinator's copy

**State:** open. **Against:** P18, P20.

**How it showed.** In an independent check of [the fix of a replay's wait for a majority](N-inputs-a-replay-waits-for-a-majority-in-silence.md).
A finished run's files were lost, and two of five machines were down. Of the other three, the coordinator had a stale copy of a batch, and two had the right one.
The replay came out differently, and then waited for the vote, although the right batch was in reach. Its readers were told why. No wrong row was saved or served.

It went on once the two were back or forgotten, and also after `baton resume` was sent to a worker with the right copy.

**Cause.** If the vote cannot be decided, only the coordinator's copy is tried. The record has one digest of all saved versions, so no copy can be
checked before the replay has ended. Meanwhile the workers with the right copy count as unable to read these inputs, for up to ten minutes. They are
used only if fewer than two other machines can.

**Fix.** None yet. The record could list the copies that have been tried, and a worker with another copy could then coordinate.

**Test.** `test_a_replay_finds_the_right_copy_beside_a_stale_coordinator` in `tests/faults/test_replays.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made.
