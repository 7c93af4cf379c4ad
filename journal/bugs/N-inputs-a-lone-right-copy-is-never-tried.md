# N: A replay cannot use a right copy that only one machine has

**State:** fixed. **Against:** P18, P20.

**Found by.** An independent tester of [the fix that tries each copy](N-inputs-a-replay-tries-only-one-copy.md).

**How it showed.** A finished run's files were lost, and too few machines were up to compare a batch. One had the right batch, and the others a stale one.
Readers were refused until the other machines were back. If all copies were stale and differed, and the batches were split, an epoch began every second,
without end. No wrong row was saved or served.

**Cause.** The worker with the right copy did coordinate, but gave some of the reading to one with a stale copy. That one failed, and could not be left out,
as an epoch needs two machines. The coordinator then gave the run back to it. So all eight tries went to the stale copy. If no replay got to its end,
none counted as a try.

**Fix.** Once a worker has failed to read, a coordinator that takes batches from its own copy reads all of them itself (`are_read_alone` in
`coordinator/src/old_batches.rs`). So the replay comes to its end, and counts. The run is given away [at most once](N-inputs-a-slow-stale-copy-holds-a-replay.md) because others cannot read a copy.

Fixed inputs and a stream's first batch are part of the submission, and are not compared again. As in any epoch, two machines must be able to read them,
and the run is tried again until they can.

**Test.** In `tests/faults/test_replays.py`, `test_a_replay_finds_a_right_copy_that_only_one_machine_has` and
`test_a_replay_comes_to_rest_if_all_copies_are_stale_and_differ`. Both fail without the fix.

**Cost.** Such a replay reads with one worker, so it is slower. If that worker lacks the room for it, [other copies are tried](N-coordinator-a-stale-copy-that-lacks-room-is-tried-for-ever.md), and the run then waits for room or the vote.

**Attempts that failed.** None.
