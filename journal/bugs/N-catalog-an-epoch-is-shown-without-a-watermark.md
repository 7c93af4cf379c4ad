# N: An epoch that is shown before the run has a watermark can go back

**State:** fixed. **Against:** P55.

**Found by.** The author of the fix of [an epoch that went back](N-catalog-a-shown-epoch-went-back.md).

**How it showed.** In the simulator. The catalog restarted, and two of three disks stalled just as its recovery ended. The run went through two more
epochs, and its status said 3. Then the power failed, and the third disk and the catalog were emptied. The status said 1. No version or row was affected.

**Cause.** A watermark of an earlier term may have gone back with the catalog, so it does not tell what clients have seen. `HighWatermark::visible` then
shows the record's own number, which two witnesses may lack. That lasts until two have taken the record, after its submission or the catalog's last start.

**Fix.** The `epoch` is null for that long.

**Test.** The story `lone_epochs`.

**Attempts that failed.** To refuse the status, as for a version. A run without witnesses then no longer said why it had paused (the story `last_witness`).

To show the old watermark's number was not built: after a restored backup it is less than clients have seen. So neither number is safe.
