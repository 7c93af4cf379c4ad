# N: Exactly half of the machines are believed on a second store, while all others are down

**State:** open. **Against:** P2, P58, P62.

**How it showed.** Two of four machines shared a store that lacked a file, and the other two were down. They took a submission over
that store. With all four up it is refused, as neither side has a majority.

**Cause.** It is what is left of [a second shared store](N-inputs-a-second-shared-store.md). In `inputs/src/tally.rs`, half of the machines
decide on a submission if they see the very same files and all others are down. No other view could win, but theirs is no majority.

**Fix.** None yet. Removing that arm of `Tally::is_decided` ends it. But a fleet that is cut in halves then takes no run over new
files on either side, and `test_a_follower_leaves_workers_that_reach_no_copy` demands that it does. A fix that keeps both would have to
collect the votes of the other half through the catalog.

**Test.** `tests/faults/test_inputs.py::test_two_machines_alone_take_no_submission_over_files_that_only_they_have_seen[4]`, which is
expected to fail.

**Cost.** None.

**Attempts that failed.** None.
