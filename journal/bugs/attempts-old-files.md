# Attempts to break displaced files and catching up

An independent check of `cluster/src/displaced_files.rs`, which has since been replaced, and of `cluster/src/catch_up.rs`.

| what was assumed | cases | found |
| --- | --- | --- |
| a holder has a record that says whose its files are | 1 | [files were lost](N-catalog-a-recovered-run-lacks-files.md); fixed |
| only a run whose id was taken needs files that the catalog's record does not name | 1 | the same |
| a holder knows every member, and does not drain meanwhile | 2 | the same |
| a delete is remembered under the run's id | 3 | [the deleted run returned](N-catalog-a-deleted-run-returns-under-a-recovered-id.md); fixed |
| beyond eight predecessors, the count of orders shows who followed whom | 2 | [a run was lost](N-catalog-a-run-is-lost-to-nine-deletes-of-its-id.md); fixed |

**Only read.** `catch_up.rs` assumes the following, and each agrees with the code. No new case was run against it.

- A worker whose swap of the counter is refused may share the winner's serial. The winning write came after both had read the counter, and both read
  the records after it.
- A serial's term was current after the process began, so a later term's serial was drawn later still.
- A read that spans a restart of the catalog counts for nothing, and the next attempt draws a new serial.
- A list of members never shrinks, so a worker that has once found the fleet large always does. One that found it small gives back everything.
- A worker that cannot enrol never catches up. That only makes a recovery wait.
