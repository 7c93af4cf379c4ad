# N-inputs-a-second-shared-store: Machines that share a second, lagging store can outvote the others

**State:** open. **Against:** P2, P58, P62.

**How it showed.** Two of five machines shared a store that lacked a batch's file, and the other three were down. The
run finished without the file's rows. By the code, five such machines also win in a fleet of ten or more if they answer
first.

**Cause.** Where all who answer see the very same files, `inputs/src/tally.rs` takes that for the fleet's one store, and
does not wait for a majority.

**Why it is open.** To the two machines, this looks just like a fleet with one store of which three machines are down,
where the run must go on. No vote can tell the two apart. It would take a record of which machines share a store, made
while they are up, or a setting. The limit of five could be dropped, but then half of a large fleet would list every
batch. Neither has been tried.

**Test.** `tests/faults/test_inputs.py::test_two_machines_that_see_a_batch_empty_do_not_outvote_three_that_are_down[1]`,
which is expected to fail.
