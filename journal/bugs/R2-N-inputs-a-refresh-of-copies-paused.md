# A filtered refresh of copies paused for good

**State:** fixed.

**Found by.** The second independent check of inputs and clients.

**How it showed.** With a copy on each machine, a run paused with "an input changed while it was being pinned" once `month=09` had left its folder. It came with the rule that a refresh keeps types.

**Cause.** The machine that pins copies surveys them anew. It took `month` for a number, and pruned by that type, which could then not be changed.

**Fix.** A refresh declares the types of the partition columns to whichever machine pins it.

**Test.** `tests/faults/test_refreshed_copies.py`.

**Cost.** None.
