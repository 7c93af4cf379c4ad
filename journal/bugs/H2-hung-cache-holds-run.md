# H2: A warm run waited for the cache on a stalled disk

**State:** fixed. **Against:** P24, P44.

**How it showed.** The caches of four workers were on disk only, and every `open` in one worker's folder hung. The same
workflow, submitted again, stayed at version 0 with no reason.

**Cause.** A file of the cache was read with no time limit.

**Fix.** The read is given up after 5 s without progress. A column then comes from its source. A prepared table ends the
epoch, and is built again. A stalled disk promises no table. See [the design](../stalled-disks.md).

**Test.** `tests/faults/test_stalled_disks.py::test_a_warm_run_does_not_wait_for_the_cache_on_a_stalled_disk`.

**Cost.** Files are read in steps of 1 MiB, so that a slow read can be seen to move. Not measured.
