# N: After an old backup, a run was lost if its id had been used and deleted nine times

**State:** fixed. **Against:** P18, P53.

**How it showed.** [An independent check](attempts-old-files.md) found it by reading. A backup of a cluster of one machine is restored while the
second machine is away, and so a run with saved versions is forgotten. Its id is submitted and deleted nine times. When the machine returns, the run does
not, and its files are removed. If the id had been used eight times before the backup, as a nightly job's is, once or twice would do.

**Cause.** A record names only its last eight predecessors. Once that list was full, any run with a lower count of orders was taken for an earlier one.

**Fix.** No guess can cost a run any more. Before a submission drops a predecessor from the list, it leaves that one's tombstone under its recovered
id, on two witnesses (`Registry::prepare_successor`). So a returning run that is not named is always set aside, and stays deleted if it finds
its tombstone there.

**Test.** In `tests/faults/test_forgetful_catalog.py`, `test_a_run_outlives_many_deletes_of_others_that_had_taken_its_id`.
`test_a_deleted_run_does_not_return_with_a_witness_that_has_missed_many_successors` checks what the guess was for.

**Cost.** From the tenth use of an id on, each submission waits for one more acknowledged write, and leaves one more tombstone for good. That is
as many as runs with ids of their own leave.
