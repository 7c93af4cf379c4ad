# N: Workers kept old files for a lost machine, and did not say so

**State:** fixed. **Against:** P54.

**How it showed.** In the simulator's seed 821716 at 339eb4c. After a power cut of all three machines, one was lost for good within seconds. The runs
went on and ended. But a file of a run's first epoch, which no checkpoint named, was still there five minutes later. No row was lost.
Seeds 828481, 900926 and 905588 are alike. In seed 825781 a machine was lost just after the founding, and a later drain did not end.

**Cause.** Workers keep their [old files](N-catalog-a-recovered-run-lacks-files.md) until every member has checked in, as one might bring
a record that names them. In each seed a worker was lost between a recovery and its check-in. No one can tell its disk from one that will return, so
the wait is right, and only `baton forget` can end it. But only a worker that was draining said so. And the simulated operator never looked.

**Fix.** A worker that has kept files for 10 s only because they are old names the members that it waits for, and `baton forget`, in
`baton status --workers` (`cluster/src/old_files.rs`). Once the runs have ended, the simulated operator forgets a worker if that list asks for it,
the worker is lost, and the catalog has neither its note nor the end of its drain. What a worker may remove has not changed.

**Test.** The story `awaited_member`. Before, it failed in all 6 seeds that have no drain.

**Cost.** None that is new. The files stay until the member is back or forgotten.

**Attempts that failed.** None was built. To end the wait by a timer, or because the member was heard in the recovery, is unsafe: the recovery may have
superseded a record that only that member can bring back.
