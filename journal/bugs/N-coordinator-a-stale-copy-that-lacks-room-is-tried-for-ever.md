# N: A stale copy that lacks room keeps a replay from the right ones

**State:** fixed. **Against:** P18, P20.

**Found by.** An independent tester of [the fix that has a coordinator read alone](N-inputs-a-lone-right-copy-is-never-tried.md), which caused it.

**How it showed.** A finished run's files were lost, and three of five machines were up. One had a stale batch that needed too much memory, and two had the right one.
Readers were refused with "too little room". No wrong row was saved or served.

**Cause.** The stale coordinator now read alone, and so got as far as its lack of room. The run had fewer workers than it wanted, so the lack was taken for
one that passes. Such a pause waited only for room, and no other copy was offered.

**Fix.** That pause notes the copy as tried, and says so in its reason. A worker that has the last saved batch in another copy ends it (`offer_leaner_copy` in
`coordinator/src/pauses.rs`). When more room ends it, the list of copies is emptied, as a right one may have lacked only that.

**Test.** `test_a_replay_finds_a_right_copy_beside_a_stale_one_that_lacks_room` in `tests/faults/test_replays.py`. It fails without the fix.

**Cost.** If the lack is real and no vote can be had, each try with more room may be followed by up to seven in vain, one for each other copy.

**Attempts that failed.** None.
