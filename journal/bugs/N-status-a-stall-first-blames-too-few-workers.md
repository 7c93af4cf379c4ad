# N: In the first seconds of a disk's stall, a run may blame too few workers

**State:** fixed. **Against:** P45.

**How it showed.** In [an independent check](attempts-stalled-disks.md), a run said `too few workers` and mentioned `baton forget`, from
about the second to the sixth second of a stall. It then gave the true reason.

**Cause.** The disks stalled after a version was committed, and before its record was on two of them. A status then waits 2 s for the
witnesses, and shows the run up to its watermark. It always gave `too few workers` as the reason for that, whatever had kept the witnesses
from answering. The coordinator's own reason came only once the stall was noticed. If that commit had ended the run, there was no
coordinator, and the false reason stayed for as long as the stall.

**Fix.** The reason is `too few workers` only on evidence: fewer than two machines answer and have not declined to be witnesses. A witness
whose disk fails now answers otherwise than a worker that is no witness. A worker that reaches no one also needs
[an unanswered roll call](N-pauses-a-cut-off-worker-names-an-outage.md). In all other cases the reason is what is known: `a checkpoint needs
2 machines, and two have yet to sync the run's record`.

**Test.** The story `stall_at_a_commit`. It failed in 12 of 12 seeds before.

**Cost.** An order that fails for bad disks has the new message too.

**Attempts that failed.** Two earlier tests stalled the disks at any moment, and so missed the few milliseconds after a commit.
