# N: A run that comes back after an old backup can lack files

**State:** fixed. **Against:** P18, P53.

**How it showed.** A cluster of one machine is backed up, eleven more join, and a run saves 600,000 rows. The backup is restored while they are
away, and another run takes the id. They return, and the old run [comes back under a recovered id](N-catalog-saved-versions-lost-after-a-backup.md).
But `results` found no copy of some of its versions. They can be computed again, so rows are lost only if the inputs are gone too. The same befell a
run that had kept its id, had reached as high an epoch as before, and was cancelled at a lower version.

**Cause.** A large output's files are spread over the fleet, but only the witnesses know that a version was shown. A machine that returned before
any witness went by the record that had superseded its own, and removed what that did not name.

**Fix.** One rule, in `cluster/src/old_files.rs` and `check_in.rs`: a worker neither removes nor hands over a file that it had before the catalog's
present term, until every member that is not gone has *checked in*. A worker checks in by giving the catalog the members that it knows of and
the records that the catalog lacks, and then leaving a note there. A run that returns under a recovered id gets copies of the old files that its
record names. A worker takes no file until its disk has the members' names. [Here is why that is safe](../evidence-for-the-catalog.md#files-wait-for-every-member).

**Test.** In `tests/faults/test_forgetful_catalog.py`:

- `test_a_run_that_was_cancelled_meanwhile_gets_back_the_files_of_machines_that_return_before_its_witnesses`
- `test_a_run_whose_id_was_taken_gets_back_the_files_of_machines_that_were_not_its_witnesses`, also if those have no record of the run
- `test_old_files_wait_for_a_member_that_only_another_knows_of_until_it_is_forgotten`
- `test_a_worker_takes_no_file_until_its_disk_has_the_members_names`
- `test_old_files_do_not_wait_for_a_machine_that_is_merely_dead`, which bounds the cost

**Cost.**

- If the catalog lacks the note of a machine that is down, old garbage stays and `drain` waits, until that machine is back or forgotten. So it is
  if the catalog is empty or older than the machine, or if the machine died between its start or a recovery and its check-in. That is under a second
  in a small fleet, and up to 20 s in one of 1,000. Files that are written later are removed as ever.
  Since then, [a newcomer](N-catalog-a-lost-newcomer-kept-old-files.md) and [a worker that was retired with its note](N-catalog-old-files-waited-for-a-retired-worker.md) hold up nothing.
- After each recovery a worker makes about ten more calls to the catalog, three of which list an entry for each member. It reads its note every 9 s,
  or more seldom in a large fleet. Old garbage goes a round later. None of this was timed.
- In a large fleet, a recovered run may wait for its files until their holders next list the runs.
- The messages between workers have changed.

**Attempts that failed.** The first fix had every holder keep a record of the run, and copy its files to the recovered id in case. That did not serve
a run that kept its id, a holder that could not get or write the record, or a witness that the holder had not heard of. It is gone, and with it
a durable write before a worker's first file of a run. To call every member, in place of reading notes, would let any dead machine keep garbage for ever.
