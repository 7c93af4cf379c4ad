# N: An epoch that was shown went back

**State:** fixed. **Against:** P55.

**Found by.** An independent check of the promises.

**How it showed.** A stream waited for its batch, and its coordinator was restarted three times. Then every node was killed, and the catalog's
disks were emptied. The status had said `epoch` 4, and now said 1 or 2.

**Cause.** Witnesses skipped a record that differed only in its epoch, to save an fsync. The status showed the catalog's number.

**Fix.** A new epoch is news to a witness (`RunRecord::adds_to`), and the watermark says how many epochs may be shown. The epoch itself does not wait for that.
So a number that no one was shown can still be used again. That cannot make one file pass for another, as a name also holds the digest of the contents.

**Test.** The story `lost_epochs`. With odd seeds the last epoch begins while two of three disks are stalled.

**Cost.** For each epoch, one fsync on each witness and one write to the catalog. A status waits up to 2 s for them, and then shows the epoch before.
`test_a_run_whose_turn_comes_still_names_the_stalled_disks` now tells by the run's `workers` that it has begun.
The stories `last_witness`, and those of a congested network and of copies on workers that are cut off, count epochs in the catalog, as a status could hide one.

**Attempts that failed.** To refuse the status if the catalog has no watermark of its present term, as for a version. A run without witnesses then no
longer said why it had paused (the story `last_witness`). So [one case was left](N-catalog-an-epoch-is-shown-without-a-watermark.md).
