# T4: The simulated operator gave `baton forget` more freely than was needed

**State:** open. **Against:** P24, P43.

**How it showed.** Whenever a recovery or a new worker had waited for 20 s, the operator of the random seeds forgot every worker
that was lost or drained, and either end of a broken path. So "every run ends" was checked only with help, which hid
[H13](H13-long-dead-machines-hold-up-a-recovery.md), [H14](H14-a-full-disk-keeps-new-machines-out.md) and
[H15](H15-a-restore-undoes-drain-and-forget.md).

**Fix.** The operator (`sim/src/operator.rs`) forgets only a witness that is absent and has never been struck off, and only in
four cases, which [the design](../evidence-for-the-catalog.md#what-cannot-be-had) shows to have no safe alternative:

- A recovery waits for it, and another machine has only its disk to go by.
- A recovery waits for it and for a second machine, and those two may be all that have some change.
- All other machines have empty disks.
- A new name would be on one other machine's disk alone.

A sweep counts each case. The first ones with this operator found that [a wiped worker](N-catalog-a-wiped-worker-waited-for-an-operator.md) and
[a broken path](N-catalog-a-broken-path-held-up-a-recovery.md) needed it without cause.

**What is left.** A machine that answers, but is cut off from the catalog or cannot write to its disk, still counts as absent. It
has not been shown that no recovery could do with such a witness. In 1,200 seeds, three such workers were forgotten.

**Test.** All random seeds. The story `cut_off_from_the_catalog` is expected to fail: after a power cut, the recovery waits for a
witness that answers but cannot reach the catalog.

**Cost.** None.
