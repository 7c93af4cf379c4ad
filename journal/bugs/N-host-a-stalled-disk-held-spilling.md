# N: A stalled disk held a run that spilled

**State:** fixed. **Against:** P24, P44.

**How it showed.** Every `open` of one worker's spill files hung. A run that had to spill stood still, and said `running`.

**Cause.** Spilled rows were written, read back and freed on the threads that work on rows, with no time limit.

**Fix.** Those calls are made on other threads, and are given up after 8 s. The rows then stay in memory, as with a full
disk, and if they do not fit the run does without that worker. See [the design](../stalled-disks.md).

**Test.** `tests/faults/test_stalled_disks.py::test_a_run_that_spills_does_not_wait_for_a_stalled_disk`.

**Cost.** Each spilled batch changes threads once when it is written, and once each time that it is read. Not measured.
