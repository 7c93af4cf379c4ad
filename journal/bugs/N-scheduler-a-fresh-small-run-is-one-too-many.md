# N: Just after the scheduler had changed, a new run could be admitted without room

**State:** fixed. **Against:** P79.

**How it showed.** First [by reading](attempts-changed-tests.md#the-late-fixes), and then in the simulator. A run had all the memory, and the scheduler died or
came back. A run that was submitted at that moment began beside the first. That befell large runs too.

**Cause.** A scheduler learned that it was new only from a run with a past. If a fresh run called first, it knew of no reservation. And when the first
worker returns, a coordinator can take 2 s to call it, which is more than the 1.2 s that [it waited](N-scheduler-a-new-one-admits-what-does-not-fit.md).

**Fix.** A scheduler that no run has called for 2 s reads the runs' records. It admits nothing until every run that has a coordinator there has called, for 3 s at most
(`protocol/src/admission/reconciliation.rs`).

**Test.** The simulator's story `new_scheduler`.

**Cost.** The first run after 2 s of idleness waits for one listing of the records, which takes longer the more runs are kept. After a change of
scheduler, new runs wait for up to 3 s. Two schedulers at once, as during a partition, still admit too much.

**Attempts that failed.** None.
