# H4: With all disks but one stalled, a run gave no reason

**State:** fixed. **Against:** P41, P44.

**How it showed.** The fsyncs of two workers of three stopped returning. Nothing was saved, and the status said `running`
with no reason.

**Cause.** A shortfall of copies was reported only once every member that was asked had answered.

**Fix.** Those members answer that their disks do not, and the run pauses with that reason. In a large fleet it does so
after 7 s, while further members are still being asked. See [the design](../stalled-disks.md).
A run that has nothing to save yet says so too, as each worker probes its disk.

**Test.** `tests/faults/test_stalled_disks.py::test_a_run_that_cannot_save_for_stalled_disks_says_so`; the story
`stalled_disks`, which allows 10 s on up to 40 machines.

**Cost.** One small fsync a second on each worker, and one health check a second for each run that is saving nothing.
A run whose disks all become very slow may show that pause for a while, until their deadlines have grown.
