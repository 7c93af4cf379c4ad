# N: A failed save of a failed iteration's digests leaves a small file

**State:** open.

**Found by:** the simulator, on one of 860 seeds, during the fix for H7.

**How it showed.** A file of 121 bytes that no record names stayed on a flaky disk.

**Cause.** `save_failed_batches` does not remove its file if too few machines have taken it. That was read from the log and the code.

**Fix.** None. Repair spreads the file, so removing the coordinator's copy is not enough. And no holder may judge an irreplaceable file
by the record alone, which names only some of them: a mistake there would lose data.

**Test.** `tests/faults/test_failed_saves.py` is expected to fail.

**Cost.** The file goes when its run is deleted.
