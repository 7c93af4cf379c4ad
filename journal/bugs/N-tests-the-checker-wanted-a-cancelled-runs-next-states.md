# N: The simulator demanded that a cancelled run's next states be computed again

**State:** fixed. **Against:** none.

**How it showed.** Seed 806344 at 24b9b77 failed with "lost copies are made again". Faults had destroyed every copy of one file of a
cancelled run. All of that run's versions could still be read.

**Cause.** The check was wrong. The file held the states of versions that were never to run, and which can reach no client.
Such states were once part of the head, and have had files of their own since [H18](H18-a-wide-back-edge-can-never-be-saved.md). The check
already excused a cancelled run's carried rows for the same reason, but did not know of these files.

**Fix.** It excuses both, and as before only if the run is cancelled and no disk has a copy (`sim/src/checks/durable.rs`).

**Test.** That seed passes at 24b9b77 with this change alone. [An independent check](attempts-documents.md#the-changed-tests) has read the change.

**Cost.** None.

**The same for a failed run.** Seed 810302 at 66be8e8 failed likewise. Its run failed in the version after the last saved one, so its
checkpoint still named what that version began from. Nothing resumes a failed run either, and the check now excuses those files for it too.
