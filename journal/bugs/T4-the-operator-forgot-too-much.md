# T4: The simulated operator gave `baton forget` more freely than was needed

**State:** fixed. **Against:** P24, P43.

**How it showed.** Whenever a recovery or a new worker had waited for 20 s, the operator of the random seeds forgot every worker
that was lost or drained, and either end of a broken path. So "every run ends" was checked only with help, which hid
[H13](H13-long-dead-machines-hold-up-a-recovery.md), [H14](H14-a-full-disk-keeps-new-machines-out.md) and
[H15](H15-a-restore-undoes-drain-and-forget.md). Stricter operators then found that
[a wiped worker](N-catalog-a-wiped-worker-waited-for-an-operator.md) and [a broken path](N-catalog-a-broken-path-held-up-a-recovery.md)
needed the command without cause. So did a witness that answered its peers but could not reach the catalog: after a power cut, every
run waited for it.

**Cause.** Each witness had to write its own records to the catalog.

**Fix.** If a witness cannot do that, the worker that has called it takes its records and revocations, and writes them for it
(`cluster/src/evidence.rs`). [The design](../evidence-for-the-catalog.md#why-it-is-safe) says why that is safe, in point 7. A witness
that has read its disk and cannot write to it was heard already, though the operator did not count on that.

The operator (`sim/src/operator.rs`) now never forgets a worker for lack of the catalog. It takes one with a full or stalled disk for absent
only while a new worker needs its name written there, or if it has not been able to read that disk since it started. It forgets only a witness
that is absent and has never been struck off, and only in four cases, which
[the design](../evidence-for-the-catalog.md#what-cannot-be-had) shows to have no safe alternative:

- A recovery waits for it, and another machine has only its disk to go by.
- A recovery waits for it and for a second machine, and those two may be all that have some change.
- All other machines have empty disks.
- A new name would be on one other machine's disk alone.

A sweep counts each case. A machine that no other can call counts as [a dead one](N-catalog-a-power-cut-waits-for-a-dead-machine.md).

**Test.** All random seeds, and the stories `cut_off_from_the_catalog` and `impaired_witness`. In the second, only the impaired witness
has a cancel, a delete and a revocation, and it is killed as soon as the catalog has recovered.

**Cost.** A new message between workers. The recovery first waits for the witness's own attempt to fail, which takes a few seconds.

**Attempts that failed.** None.
