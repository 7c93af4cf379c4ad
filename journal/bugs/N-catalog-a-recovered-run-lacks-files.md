# N: A run that comes back after an old backup can lack files

**State:** open. **Against:** P18, P53.

**How it showed.** A cluster of one machine is backed up, eleven more join, and a run saves 600,000 rows. The backup is restored while they are
away, and another run takes the id. They return, and the old run [comes back under a recovered id](N-catalog-saved-versions-lost-after-a-backup.md).
But `results` finds no copy of some of its versions. They can be computed again, so rows are lost only if the inputs are gone too. A run with a
small output came back whole.

**Cause.** A large output's files are spread over the fleet, but only the witnesses know that a version was shown, so only they copy their files
to the new id. The others go by the record that has superseded theirs, and remove what it does not name. By reading, the same befalls a run that
kept its id and was cancelled meanwhile, if such a machine returns before a witness does.

**Fix.** None has been built, and none has been shown to be impossible. A worker could keep the files that it had when it started, if its own record
of their run was ahead of the catalog's or was of an unrelated run, until the run's witnesses have been heard. It would also have to have that
record on disk before it takes a file, as two runs of one id and one day name their files alike.

**Test.** `test_a_run_whose_id_was_taken_gets_back_the_files_of_machines_that_were_not_its_witnesses` in `tests/faults/test_forgetful_catalog.py`,
which is expected to fail.
