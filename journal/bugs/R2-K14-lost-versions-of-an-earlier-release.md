# K14: lost versions of an earlier release were never computed again

**State:** fixed as far as it can be. **Found by:** the round's opening review of the project's own texts.

**How it showed.** If all three copies of a saved version were lost, and the run's SQL might have changed its meaning, the run paused for good.

**Cause.** The check of editions also stopped a replay, although a replay is kept only if it has the digest of the rows that were saved.

**Fix.** Any release may try a replay. The run still goes no further than its saved versions.

**What cannot be fixed.** If the three copies are gone, and the new meaning really gives other rows, or the batches or records that the version was made
of are gone too, nothing holds the rows any more. That is beyond the fault model. The run pauses and says so, and gives no other rows in their place. A backup keeps them.

**Test.** `test_any_other_pauses_and_cannot_be_forked_but_loses_no_version` in `tests/faults/test_upgrades.py`.

**Cost.** A replay may be made in vain.
