# N: A right copy waits for a slow stale one

**State:** open. **Against:** P18, P20.

**Found by.** The author of [the fix for two right copies](N-inputs-a-slow-stale-copy-holds-a-replay.md).

**How it showed.** A finished run's files are lost, and too few machines are up to compare a batch. One has the right batch, and two a stale one that takes
far longer to compute. Readers wait until the replay from the stale copy has ended. No wrong row is saved or served.
The closing check showed the same wait with two right copies, if the batch is too small to be split.

**Cause.** Copies are tried one after another, each to its end. Only the digest at that end tells a stale copy from a right one.

**Fix.** None yet. Each try would need a time limit that grows from round to round. That would also break off long replays from a right copy.

**Test.** `test_a_lone_right_copy_does_not_wait_for_a_stale_one_that_is_slow` in `tests/faults/test_replays.py`, which is expected to fail with one right copy and with two.

**Cost.** None.

**Attempts that failed.** Another order only moves the wait. When the first coordinator kept its copy, a slow one held up two right ones.
