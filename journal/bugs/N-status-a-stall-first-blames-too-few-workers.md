# N: In the first seconds of a disk's stall, a run may blame too few workers

**State:** open. **Against:** P45.

**How it showed.** In [an independent check](attempts-stalled-disks.md), a run said `too few workers` and mentioned `baton forget`, from
about the second to the sixth second of a stall. It then gave the true reason.

**Cause.** Not traced. A stall is noticed only after about 5 s.

**Test.** None. Two were written, in which all disks but one stall under a running stream, in fleets of two and of three. Neither
showed it.
