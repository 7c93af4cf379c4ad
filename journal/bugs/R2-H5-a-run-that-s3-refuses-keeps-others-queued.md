# H5: a run that S3 refuses keeps other large runs queued

**State:** fixed. **Found by:** the round's opening check of stalls.

**How it showed.** Two workers had room for one large run. S3 answered that run with 403, and one over a local folder stayed
`queued` until the first was cancelled.

**Cause.** `coordinate` keeps its `Reservation` from one failed epoch to the next. `yield_reservation` gives it up only in an
epoch that has saved a version.

**Fix.** If others wait, a run goes back to the queue after every third epoch in a row that saves nothing, or after one of a
minute, if a read or a worker's own fault has ended that (`coordinator/src/standstill.rs`). The count is the record's, as each such
epoch may have another coordinator. A run that waits for a refresh, or for the files that it begins with, yields as one that works does.

**Test.** `test_a_run_that_the_store_refuses_gives_its_turn_to_one_that_waits` and
`test_so_does_one_that_waits_for_an_input_to_refresh` in `tests/faults/test_standstills.py`.

**Cost.** Meanwhile its status gives its place in the queue, and not the refusal. It still takes its turns, so a long run beside it
still yields now and then.

**Attempts that failed.** None.
