# N: Two of five machines decided on a batch, because the others did not see it

**State:** fixed. **Against:** P2, P60, P62.

**How it showed.** Two of five machines had a second store, on which a batch had its `_SUCCESS` but not its file. The run read
the batch as empty, in three cases.

- The other three had the stream, and the batch had yet to reach them. So timing decided what was read. It was the same for a first batch.
- The other three had lost the mount of the store on which the run began.
- The other three had lacked their mount at submission, then got it, and later went down.

**Cause.** A machine that does not see a batch was left out of the vote, as if its mount were missing. In the third case, the store of the two
that won such a vote was noted as the fleet's, on which two are enough.

**Fix.** In `inputs/src/tally.rs` and `pin.rs`:

- A machine whose stream folder holds any batch says that it waits for this one, and counts against every view. The run waits for `_SUCCESS`.
- A view from another store than the one on which the run began needs most of all machines, whatever they see.
- A store is noted only if most of all machines have been seen to share it.

**Test.** In `tests/faults/test_majorities.py`: `test_two_machines_that_have_a_batch_early_do_not_decide_for_three_that_wait_for_it`,
`test_a_second_store_does_not_give_a_batch_while_most_machines_lack_their_mount` and
`test_a_store_is_not_taken_for_the_fleets_because_most_machines_lacked_their_mount_at_submission`.

**Cost.** Where machines have copies of their own, a batch waits until it has reached most of them, and a copy that is no longer fed counts
like a machine that is down. If the vote at submission was won by no more than half of all machines, as others had no mount, machines that are down count against
each batch. A machine that is asked about a batch that it lacks looks for the first batch too, and lists the stream's
folder if that is gone. The time has not been measured. A message between workers has changed.

**Attempts that failed.** None.
