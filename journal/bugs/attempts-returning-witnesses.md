# Attempts to break returning witnesses, confirmed reads and shared pieces

An independent check of commits 808b36f, ab6d1d0, d275865 and cf8f1ec.

| aimed at | cases | found |
| --- | --- | --- |
| a returning witness, with deletes and ids that are taken | 3 | [all three went wrong](N-catalog-a-returning-run-mistakes-its-lineage.md); fixed |
| the same with twelve machines, and a small or a large output | 2 | [the large one lacks files](N-catalog-a-recovered-run-lacks-files.md); fixed |
| pieces: a delete that dies beside a submission, and a restore that stops halfway | 2 | [both leave pieces missing](N-catalog-a-submission-with-pieces-missing.md); fixed |
| five members, of which two are frozen, or one dead and one frozen | 4 | nothing: a pause, a resume and a status took at most 2 s together |
| three members, cut off from some workers only, also with one dead | 3 | nothing, in the same time |
| 3,000 connections through a relay that began with a limit of 1,024 files | 1 | nothing: it held 6,036 descriptors, and 36 afterwards |
| seed 10396 of the simulator | 1 | [a coordinator that cannot enrol](N-coordinator-one-that-cannot-enrol-keeps-its-run.md); already fixed |

**Only read.** Point 6 of [the proof](../evidence-for-the-catalog.md) agrees with the code. A request to drain is not written over. PostgreSQL keeps a
run's progress by its `uid`, so a recovered run should deliver nothing twice, though its later rows have the new id in `_run`. A deleted run could still
[return under a recovered id](N-catalog-a-deleted-run-returns-under-a-recovered-id.md) if the witnesses of its delete have since taken the record of its successor; that is fixed too.

**The tests that those commits changed** are as strict as before, with two remarks. `damage.rs` tries three clusters, so it might pass without its
fix, which `dissent.rs` makes up for. `test_large_submissions.py` counts the bytes of the catalog's values, where the script that it replaced measured a
member's folder, with its log.
