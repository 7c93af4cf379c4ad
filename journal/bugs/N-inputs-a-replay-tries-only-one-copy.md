# N: A replay without a majority tries only its coordinator's copy

**State:** fixed. **Against:** P18, P20.

**Found by.** An independent tester of an earlier fix.

**How it showed.** In an independent check of [the fix of a replay's wait for a majority](N-inputs-a-replay-waits-for-a-majority-in-silence.md).
A finished run's files were lost, and two of five machines were down. Of the other three, the coordinator had a stale copy of a batch, and two had the right one.
The replay came out differently, and then waited for the vote, although the right batch was in reach. Its readers were told why. No wrong row was saved or served.

It went on once the two were back or forgotten, and also after `baton resume` was sent to a worker with the right copy.

**Cause.** If the vote cannot be decided, only the coordinator's copy is tried. The record has one digest of all saved versions, so no copy can be
checked before the replay has ended. Meanwhile the workers with the right copy count as unable to read these inputs, for up to ten minutes. They are
used only if fewer than two other machines can.

The author of the fix found a second form. If every worker must read some of the batch, and no other has the coordinator's copy, the replay never
came to an end. One epoch after another failed in its reads, under the same coordinator.

**Fix.** The record lists the copies from which a replay has failed (`tried_copies`), by the identity of the streams' folders. A worker that has the
batch in another copy ends the pause, forgets that it was unable to read, and so is the first to try to coordinate (`offer_own_copy` in
`coordinator/src/pauses.rs`). A coordinator whose unconfirmed copy another fails to read
[reads it alone](N-inputs-a-lone-right-copy-is-never-tried.md). As before, a replay is saved only if it has the digest in the record.

It assumes that one machine's copy is right in all the batches that cannot be compared. Batches of several copies are not mixed. After eight replays
in vain the run only waits for the vote, or for `baton resume`, which empties the list.

**Test.** `test_a_replay_finds_the_right_copy_beside_a_stale_coordinator` in `tests/faults/test_replays.py`, and the two cases of the test after it.
All three fail without the fix.

**Cost.** Up to eight replays in vain, where there was one. The run's record has one more field.

**Attempts that failed.** The list alone did not mend the second form, as no replay ended there. Giving the run to a worker that could not read
mended it only if two machines had the right copy.
