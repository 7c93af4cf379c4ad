# N: The machine that took a submission let half of the fleet win

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Two of four machines shared a store that lacked a file. A submission over that store was accepted in two cases. In the
first, it was taken by one of the other two, whose mount gave errors. In the second, the other two were down, and it was taken by a fifth machine on the second store,
which had been drained.

**Cause.** The asker counted itself by other rules than the rest. If it could not look it was left out, where another counts against
every view. If it drained it had a vote, where another has none.

**Fix.** At a submission it is counted as any other is (`inputs/src/pin.rs`). For a batch, all of the run's workers still have a vote.

**Test.** In `tests/faults/test_majorities.py`: `test_a_machine_that_cannot_look_counts_against_a_second_store_also_if_it_takes_the_submission`
and `test_a_machine_that_has_drained_breaks_no_tie`.

**Cost.** In those cases one more machine may be needed.

**Attempts that failed.** None.
