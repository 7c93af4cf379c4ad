# W26: After a write through a memory mapping, a new run gave the old answer

**State:** fixed. **Against:** P58.

**How it showed.** A file of 72 MB was changed through a mapping. The next run gave the sum of the old contents.

**Cause.** Digests were cached by inode, size and times. The kernel moves those only at the first write to a clean
mapped page.

**Fix.** Nothing but reading shows such a write, so `BATON_CACHE_DIGESTS` is off by default.

**Test.** `tests/faults/test_inputs.py::test_a_write_through_a_memory_mapping_gives_a_new_run_the_new_answer`.

**Cost.** A warm submission reads the columns that its workflow may need. [An earlier
measurement](../inputs-by-content.md#what-it-costs) had 0.043 s against 0.032 s until acceptance, from the page cache
and with a faster hash. From disks or a network it has not been measured.

The setting [was later removed](N-inputs-cached-digests-miss-a-write.md) altogether.
