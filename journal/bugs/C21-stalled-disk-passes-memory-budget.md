# C21: Writes that waited for a stalled disk passed the memory budget

**State:** fixed. **Against:** P75.

**How it showed.** A worker with 256 MiB whose fsyncs hung grew to 680 MiB and 516 threads, as the others kept sending it
copies.

**Cause.** Writes that waited could take 256 MiB whatever the budget, and each held a thread and the message that it came
in.

**Fix.** They may take an eighth of the budget, but at least 32 MiB and at most 256 MiB. At most 64 have a thread. Once
the disk has stalled, further ones are refused. That worker now came to 216 MiB, and the others to 131 MiB. See [the
design](../stalled-disks.md).

**Test.** `tests/faults/test_stalled_disks.py::test_writes_do_not_pile_up_behind_a_stalled_disk`.

**Cost.** A worker with less than 2 GiB refuses copies sooner when its disk is behind. Their writers turn to another
machine, or try again after 0.5 s. Not measured.
