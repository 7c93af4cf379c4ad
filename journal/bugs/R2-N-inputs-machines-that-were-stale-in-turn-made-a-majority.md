# Machines that were stale one after the other made a majority

**State:** fixed.

**Found by:** the simulator, [with its random numbers shifted](R2-leads-tests.md).

**How it showed.** During a submission, one machine's stale mount was mended and another's went stale. Two of three were sound at all times, yet the run
pinned the stale files, and gave their rows.

**Cause.** A vote's answers are from different moments. Only the winner that pinned the input checked that it still had what it had voted for.

**Fix.** If machines disagree, every winner is asked again before the pin (`Vote::still_stands`). If one has changed, the vote is held anew.

**Test.** `machines_that_are_stale_one_after_the_other_make_no_majority` in `crates/sim/tests/stories.rs`. Without the fix 7 of 60 seeds failed, and with it none of 200.

**Cost.** One more listing on each winner of a disputed vote. A vote in which all who were asked agree is not repeated, nor one on a table's log, which may grow all the time.
