# N: A submission believed a second store, although the other machines were up

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Two of five machines shared a store that lacked a file. A run that was submitted through one of them counted
10,000 of 15,000 rows, in two cases in which all five were up. In the first, the other three had just restarted, and their mount was
slow. In the second, their mount gave errors for two seconds.

**Cause.** Two machines that share a store were enough [if all others are down](N-inputs-a-second-shared-store.md). A machine counted as
down if an earlier call to it had failed and it took over 100 ms to give its view, or if it answered that it could not look.

**Fix.** A submission waits until a call to each machine has failed anew. If one answers that it cannot look at a folder, most machines
must agree (`inputs/src/pin.rs`, `tally.rs`). For a batch both still count as down, since the store must then be the known one.

**Test.** `tests/faults/test_mounts.py::test_a_second_store_is_not_believed_while_the_other_machines_are_up`.

**Cost.** While half of the machines are frozen or cut off, a submission waits for the failure detector. While half are down or cannot
look, and at least one of them cannot look, it is refused.

**Attempts that failed.** None.
