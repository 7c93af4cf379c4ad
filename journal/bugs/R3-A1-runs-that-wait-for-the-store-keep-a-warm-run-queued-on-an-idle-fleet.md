# A1: three medium runs that only wait for the store keep a fourth in the queue, though it is warm and the fleet is idle

**State:** open. **Found by:** an independent check of 3edf4c75.

**Promise.** Journal/widths-under-load.md lets medium runs queue so that those at work have the workers to themselves. The day's
aim is three times a run's time alone.

**History.** On 32 workers a medium run has just ended, so its tables are in memory. Three others begin, whose files the store
is slow to give. The first is submitted again. It needs no byte from the store and under a second of work, but it is queued
for as long as those wait, up to two minutes, while the workers use next to no processor time.

**Control.** At the same moment the same run with `--workers 32`, which that rule does not count, ends at once.

**Cause.** `Scheduler::crowd` and `width_for` (protocol/admission/crowding.rs) count the widths of admitted runs, whatever those
are doing. `Standing` (admission/mod.rs) tells the scheduler only whether a run is prepared, and the store is no resource
that it knows: so it also admits any number of cold runs to a store that is saturated.

**Test.** `scripts/known-bugs A1`, which is expected to fail.

**Tried.** The limit on wide runs was deleted, which mended this. [A day on a fleet then collapsed](../a-share-that-is-saved-up.md#on-a-fleet), so the limit is back. The scheduler now knows what each run waits for.
Leaving those that wait for the store out of the count is one line, but admits any number of cold runs, unless they are counted against the store.
