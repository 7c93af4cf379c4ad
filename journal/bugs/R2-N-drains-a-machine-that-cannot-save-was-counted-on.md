# A drain counted on a machine that could not save

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** One of three machines had a full or stalled disk. A drain of another was accepted. Every run stopped, and the drain never ended.

**Cause.** `Registry::find_staying` counted whichever worker answered.

**Fix.** It counts only those that have just written a file. The refusal names the disk.

**Test.** `tests/faults/test_failing_disks_of_nodes.py::test_a_drain_does_not_count_on_a_full_or_stalled_disk`, and
`a_drain_counts_on_a_disk_that_is_only_slow` in `crates/sim/tests/stories.rs`.

**Cost.** A drain begins a few fsyncs later.

**Attempts that failed.** A limit of 5 s for that write refused a disk that was only slow, as the review found. The disk's own judgement of a stall decides.
