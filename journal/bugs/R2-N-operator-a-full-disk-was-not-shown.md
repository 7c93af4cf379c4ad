# N: `status --workers` did not show a full disk

**State:** fixed.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** A worker whose disk was full was listed as `up`, with no reason (P129).

**Cause.** A health check tells only of a stalled disk.

**Fix.** The list also asks each worker whether it has room. One with under an eighth of its disk free tries a write.

**Test.** `tests/faults/test_failing_disks_of_nodes.py::test_the_list_of_workers_shows_a_full_disk`.

**Cost.** A second call to each worker for that list.
