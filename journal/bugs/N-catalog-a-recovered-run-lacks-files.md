# N: A run that comes back after an old backup can lack files

**State:** open. **Against:** P18, P53.

It is fixed for a run whose id was taken. It is open for one that kept its id and was cancelled meanwhile.

**How it showed.** A cluster of one machine is backed up, eleven more join, and a run saves 600,000 rows. The backup is restored while they are
away, and another run takes the id. They return, and the old run [comes back under a recovered id](N-catalog-saved-versions-lost-after-a-backup.md).
But `results` found no copy of some of its versions. They can be computed again, so rows are lost only if the inputs are gone too.

**Cause.** A large output's files are spread over the fleet, but only the witnesses know that a version was shown, so only they copied their files
to the new id. The others went by the record that had superseded theirs, and removed what it did not name.

**Fix.** `cluster/src/displaced_files.rs`.

- Before a worker answers that it has a run's first file, it puts a record of the run on its disk, as two runs of one id and one day name
  their files alike.
- A worker that finds an unrelated run under that id copies its files to the recovered id, before it writes over the record or removes any.
- A sound recovery can also drop a run, if no one was told of it. So copies that no record claims are removed, once every member that is not gone
  has said that it knows of no such run.

**What is left.**

- A run keeps its id, reaches as high an epoch as before, and is cancelled at a lower version. A machine that returns before any witness then
  removes its files. No fix has been built, and none has been shown to be impossible. Such a machine could keep the files that it started with
  until every member has been heard, as it does the copies. It would have to remember that on disk, as its own record is written over.
- By reading: a worker takes a file even if it can get no record of the run, or cannot write it. And it waits only for members that it knows of.
  Either loses a file only if it befalls all of that file's holders.

**Test.** In `tests/faults/test_forgetful_catalog.py`, `test_a_run_whose_id_was_taken_gets_back_the_files_of_machines_that_were_not_its_witnesses`
and `test_files_that_were_kept_for_a_run_that_no_one_remembers_are_removed`. What is left is shown by
`test_a_run_that_was_cancelled_meanwhile_gets_back_the_files_of_machines_that_return_before_its_witnesses`, which is expected to fail.
The simulator's story `late_witnesses` took every disk with a record for a witness's, and often no machine was left to start early. It now holds back
only those that have the order, with the same seeds and limits.

**Cost.** A worker's first file of a run waits for one more durable write, and perhaps for a question to the witnesses, which takes half a second
if one is silent. Not measured. Workers have one more request, `Remembers`. Unclaimed copies stay while any member is away.
