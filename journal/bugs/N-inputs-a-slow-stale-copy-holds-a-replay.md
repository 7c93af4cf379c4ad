# N: A stale copy that is slow to compute keeps a replay of a split batch from two right ones

**State:** fixed. **Against:** P18, P20.

**Found by.** An independent tester of [the fix that has a coordinator read alone](N-inputs-a-lone-right-copy-is-never-tried.md), which caused it.

**How it showed.** A finished run's files were lost, and three of five machines were up. One had a stale batch that made a join far larger, and two had the right one.
Readers waited for minutes. No wrong row was saved or served.

**Cause.** A coordinator kept its unconfirmed copy to the end of the replay, also when two other machines could not read it.

**Fix.** While its epoch has another machine that has not failed to read, the coordinator goes on sharing the work. At the next failure it gives the run away
(`may_give_way` in `coordinator/src/old_batches.rs`). That happens once, and only before any copy has failed. After it coordinators read alone, so a right copy
that only one machine has still gets its turn.

**Test.** In `tests/faults/test_replays.py`, `test_a_replay_prefers_two_right_copies_to_a_stale_one_that_is_slow`. It fails without the fix.
`test_a_replay_comes_back_to_a_right_copy_that_two_machines_have_refused` guards the other side.

**Cost.** The run's record has one more field. If the coordinator alone had the right copy, stale ones are now tried before it, and
[a slow one of those holds the replay](N-inputs-a-lone-right-copy-waits-for-a-slow-one.md).

**Attempts that failed.** The closing check showed that this helps only if the batch has several splits. With one, no second machine fails to read it, and the wait
is as before. That case is [open](N-inputs-a-lone-right-copy-waits-for-a-slow-one.md).
