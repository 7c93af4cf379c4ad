# N: A stale copy of a batch stopped a replay for good

**State:** fixed. **Against:** P18, P20.

**How it showed.** In an independent check of [the fix of a replay's wait for a majority](N-inputs-a-replay-waits-for-a-majority-in-silence.md), which had caused it.
A finished run's files were lost, and three of five machines were down. The other two had a stale copy of a batch, whose rows took too much processor time.
The replay was halted. It stayed so after the three had come back with the right batch. Rows that took too much memory did the same to a run of two workers.

**Cause.** A replay that has read a batch without a vote waited for that vote only if its result differed. If it was halted or lacked room,
the run itself was taken to be the cause.

**Fix.** In those cases too it waits for the vote, and names both the error and what keeps the vote from being decided (`coordinator/src/pauses.rs`).
A lack of room that ends by itself is still waited for as before: that of absent workers, of full disks, or beside other runs.

**Test.** `test_a_replay_that_a_stale_copy_has_stopped_goes_on_after_the_vote` in `tests/faults/test_replays.py`. Both cases fail without the fix.

**Cost.** The copy may have been the right one, and the error the run's own. Until the vote can be decided, `baton resume` then tries again but does not
lift the limit on processor time, and more memory on the same workers is used only after a `baton resume`.

**Attempts that failed.** None.
