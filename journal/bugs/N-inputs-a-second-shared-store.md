# N-inputs-a-second-shared-store: Machines that share a second, lagging store are believed while all others are down

**State:** open. **Against:** P2, P58, P60, P62.

**How it showed.** Two of five machines shared a store that lacked a batch's file, and the other three were down. The
run finished without the file's rows. Five such machines also won in a fleet of ten or more if they answered first.

**Cause.** Where all who answer see the very same files, `inputs/src/tally.rs` took that for the fleet's one store, and
did not wait for a majority.

**Fix, while the others are up.** The limit of five is gone. More than half of all machines must agree, unless all the
others are down or cannot look.

**Why the rest is open.** No rule can be right in both of these fleets of five, in each of which three machines are down.
In the first, all share one store, and the run must go on. In the second, the two that are up have been given a mount of
their own. They get the same listings and the same silence in both, so they must decide alike. To wait for a majority
would stop the first. A record of which machines share a store does not help either: a data root is first named by a
submission, which may come after the three have gone down, as it does in the test. Only an operator could tell the two
fleets apart, and there is no setting for that.

**Test.** `machines_that_share_a_second_store_do_not_win_by_answering_first` in `tally.rs`;
`tests/faults/test_inputs.py::test_five_machines_that_share_a_partial_store_do_not_outvote_six_by_answering_first`;
`tests/faults/test_inputs.py::test_two_machines_that_see_a_batch_empty_do_not_outvote_three_that_are_down[1]`, which is
expected to fail.

**Cost.** In a fleet of ten or more, half of the machines and four more are asked to list each input and each batch in a
folder, where at most eight were. If half of them are down and not forgotten, all are asked, which can add 0.2 s to a
batch, as in a small fleet. Nothing changes for a smaller fleet, or for a bucket. The time has not been measured.
