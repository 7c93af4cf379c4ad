# N: A machine that is lost just after a recovery keeps the others from removing old files, and from draining

**State:** fixed. **Against:** P54, P56.

**How it showed.** In the simulator's seed 821716 at 339eb4c. After a power cut of all three machines, one was lost for good within seconds. The runs
went on and ended. But a file of a run's first epoch, which no checkpoint named, was still there five minutes later. No row was lost.
Seeds 828481, 900926 and 905588 are alike. In seed 825781 a machine was lost just after the founding, and a later drain did not end.
The files of a run that is deleted later stay too.

**Cause.** Workers keep their [old files](N-catalog-a-recovered-run-lacks-files.md) until every member has checked in, as one might bring
a record that names them. Each worker that is heard in a recovery takes its note back, as the recovery may supersede its records. In each seed a
worker was lost before it had left a new one. But the note is also taken back if nothing is superseded, as after a plain power cut, and if the worker
has no record at all, as at the founding. The wait then protects nothing.

**Fix.** None. The wait now gives its reason: a worker that has kept files for 10 s only because they are old names the members that it waits for, in
`baton status --workers` (`cluster/src/old_files.rs`). `baton forget` ends it.

One fix is left to try. A recovery would take notes back only before it passes over or replaces a record that has something which the newer one lacks.
Whoever replaces it must then take back the notes of all, as it cannot tell whose record that was. A mistake there would lose files, and it was not built.
For a member that an old or empty catalog has not heard, [the wait must stay](../evidence-for-the-catalog.md#what-cannot-be-had).

**Test.** The story `heard_member`, which `tests/test_open_seeds.py` expects to fail, with a delete and with a drain. The reason and `baton forget` have the story `awaited_member`, and
`tests/faults/test_forgetful_catalog.py::test_the_list_of_workers_says_for_whom_a_deleted_runs_files_wait_until_it`.

**Cost.** None that is new.

**Attempts that failed.** For a while the simulated operator forgot such a worker in every random seed, and the bug was called fixed. That hid it, and
[was undone](attempts-drains-and-awaited-members.md). To end the wait by a timer, or merely because the member was heard, is unsafe: the recovery may have
superseded a record that only that member can bring back.

**Since [the mirrors](../replacing-the-catalog.md).** No file waits for any member: removals go by confirmed batches. The rest of this page is from before them.
