# L16: After a leap of the clock, witnesses erased a run that nobody had deleted

**State:** fixed. **Against:** P18, P49, P54.

**How it showed.** In seed 3007701167 the clocks leapt by 45 days and the catalog was emptied, and a run was gone. Two more
histories had been read in the code, and both reproduced: a lost run counted as deleted if its witnesses stayed away for weeks,
and a deleted run came back from an old backup of the catalog.

**Cause.** Tombstones were removed behind a horizon that the time of day moved. A run that was older, and that the catalog
lacked, counted as deleted.

**Fix.** The horizon is gone, and [tombstones stay](../evidence-for-the-catalog.md#tombstones-stay). Only a tombstone says that
a run was deleted.

**Test.** The stories `leaping_clock` and `old_records`. The second, and the end of the random seeds, used to wait for the
tombstone to go. They now wait for the run's files to go, and `old_records` also restores the catalog from before the delete.

**Cost.** Each deleted run keeps a record in the catalog and on its witnesses for good, and listing the runs reads them all. The
spare copies of a submission that was never accepted are no longer removed.
