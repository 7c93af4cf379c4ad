# H1: One stalled disk hung the next epoch

**State:** fixed. **Against:** P24, P44, P70.

**How it showed.** The fsyncs of one worker of five stopped returning. The run went on saving on the others. But after a
pause, a death or a new plan it said `running` and saved nothing, for as long as the stall lasted. `baton why` never
returned from that worker.

**Cause.** A write held its file's turn while it waited for the fsync. A worker waited for its own copy of a file before
it asked anyone else, with no time limit. And it passed its health checks.

**Fix.** Every call of a disk has a deadline. A worker's own copy is hedged like any other. A worker with a stalled disk
is left out of new epochs, hands over a run that it was to coordinate, and comes back by itself. See [the
design](../stalled-disks.md).

**Test.** `tests/faults/test_stalled_disks.py::test_the_next_epoch_and_readers_do_without_a_stalled_disk`; the stories
`one_stalled_disk` and `slow_disks`; the tests in `host/src/watched/calls.rs`. Stalled disks are among the random faults
of the simulator and of that file.

**Cost.** A disk whose fsyncs suddenly take over 5 s is left out until they have returned. Each call of a disk is a task
of its own; that was not measured. The answer to a health check has a new field.

**Attempts that failed.** At first a stall counted as an error of the disk, so that a slow disk had to read all its files
again.
