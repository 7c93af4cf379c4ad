# N: A failed save of a failed iteration's digests leaves a small file

**State:** fixed where disks refuse the file. Open if its saving takes over 10 s, or the run does not fail after all.

**Found by:** the simulator, on one of 860 seeds, during the fix for H7. With its random numbers shifted, this failed the gate's seeds in two of four tries.

**How it showed.** A file of 121 bytes that no record names stayed on a flaky disk.

**Cause.** `save_failed_batches` neither named nor removed its file if too few machines had taken it.

**Fix.** The record names it if any machine has, like the error's message. Repair makes the other copies.
To remove it would not do: repair spreads it, and no holder may judge an irreplaceable file by the record, which names only some of them.

**Test.** `a_failed_run_names_its_last_batches_though_a_disk_has_refused_them`.
`tests/test_open_seeds.py::test_a_stream_that_is_cancelled_as_it_fails_leaves_no_file` is expected to fail.

**Cost.** Until the repair, one disk's loss can cost the preview of the failed iteration. A file that is left goes when its run is deleted.
