# G10: after a death, no worker reads a claim until the last lost split of `policies` has been fetched again

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** `calibrate` loaded on 16 workers, and one died. While one read of `policies` was 8 s late, no worker asked the store for a claim.

**Cause.** A stage opens no split before the tables that it joins are whole. Its head start worked only in a run's first epoch, as it did not know which edges a split had kept.

**Fix.** The head start and the lanes now find those edges by the same functions, in every epoch. In the check's scene 13% of the claims came during the 8 s, against 23% when the late read was one of claims. It is still only a split for each lane: no row can be joined before its table is whole.

**Test.** `tests/faults/test_copied_work.py::test_after_a_death_the_larger_table_is_asked_for_while_the_joined_one_is_late`.

**Cost.** None that is known.
