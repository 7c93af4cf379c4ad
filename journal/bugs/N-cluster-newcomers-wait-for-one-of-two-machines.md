# N: Machines that join a fleet of two do not count while one of those two does not answer

**State:** by design. **Against:** P24, P43.

**Found by.** The simulator's seed 192 at 8f4de524, in CI.

**How it showed.** Two machines joined a fleet of two while the catalog went back. One of the first two then passed no large packet. Runs stayed paused for the five minutes
that were watched, although three machines were sound. Their reason named the worker, and asked for `baton forget`. No row was lost.

**Cause.** By the log, and not traced in the code. A new worker is a witness only once so many others have its name on disk that every recovery learns of it. In a fleet of two that is both.
[The journal](../evidence-for-the-catalog.md#what-it-costs) has this as a cost, for a machine that is dead.

**Fix.** None. Mend that machine, or forget its workers. The seed has another history since [a late fix was undone](N-cluster-a-new-disk-calls-each-retired-worker.md), which does not mend this.

**Test.** `test_new_machines_count_although_one_of_the_first_two_does_not_answer` in `tests/faults/test_large_fleet.py` is expected to fail. It has a dead machine in place of the bad link.

**Cost.** None.

**Attempts that failed.** None was made.

**Since [the mirrors](../replacing-the-catalog.md).** It is one of the two waits of the fault model: a change of roster needs `f + 2` machines of the old one. The rest of this page is from before them.
