# N: A worker that could not read its records was listed without a reason

**State:** fixed. **Against:** P44.

**How it showed.** A worker was started again while reads of its records hung. It rightly took no work, but `status --workers` gave no reason.

**Cause.** Such a worker refuses health checks, and the list had reasons only for errors and for workers that pass them.

**Fix.** The list says `it cannot read its records from its disk`.

**Test.** `tests/faults/test_stalled_disks.py::test_a_worker_whose_records_hang_when_it_starts_says_so`.

**Cost.** None.
