# G14: one death in 16 makes `rings` scan all claims again, and any new epoch repeats its dear first version

**State:** the scan is fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** After one death in 16, all workers scanned all their claims for the lost shard. The next version then learned all its keys anew.

**Cause.** A shard has rows of every split, and had no second copy. What operators remember of fixed keys lasts for one epoch.

**Fix.** A long loop, or one that has met a fault, gives each shard a second holder on another machine's disk. In the check's scene no claim is scanned after the death. [The reasons](../copies-in-place-of-work.md#second-copies-of-shards).

**Not fixed:** an epoch's first version still learns its keys, which cost six versions more in that scene. A rolling restart now ends fewer epochs instead. [The reasons](../copies-in-place-of-work.md#keys-that-outlive-an-epoch).

**Test.** `tests/faults/test_copied_work.py::test_a_death_in_a_long_loop_makes_no_one_scan_for_the_lost_shards`, `crates/coordinator/src/custody.rs`, and the simulator's story `second_copies`.

**Cost.** The loop's shards cross the network once more, and take their size of the cache's disk. The request `Shelve` is new.
