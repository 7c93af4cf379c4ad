# N: A right copy waits for a slow stale one

**State:** fixed. **Against:** P18, P20.

**Found by.** The author of [the fix for two right copies](N-inputs-a-slow-stale-copy-holds-a-replay.md).

**How it showed.** A finished run's files are lost, and too few machines are up to compare a batch. One has the right batch, and two a stale one that takes
far longer to compute. Readers wait until the replay from the stale copy has ended. No wrong row is saved or served.
The closing check showed the same wait with two right copies, if the batch is too small to be split.

**Cause.** Copies are tried one after another, each to its end. Only the digest at that end tells a stale copy from a right one.

**Fix.** Copies take turns. If a version from an unconfirmed batch takes long, and other machines have other contents in that batch, one of those gets the replay
(`take_turns` in `coordinator/src/old_batches.rs`). The time begins at a second plus twice the run's mean for a version, and doubles with every second epoch, so a slow right copy gets to its end.
Machines that agree never break a replay off.

**Test.** `test_a_lone_right_copy_does_not_wait_for_a_stale_one_that_is_slow` and `test_nor_for_two_that_differ_though_it_takes_seconds_itself` in `tests/faults/test_replays.py`.

**Cost.** A right copy may be begun several times. A stale one is still tried to its end if it only slows a later version down, or once four tries have failed.

**Attempts that failed.** Another order only moves the wait. When the first coordinator kept its copy, a slow one held up two right ones.
