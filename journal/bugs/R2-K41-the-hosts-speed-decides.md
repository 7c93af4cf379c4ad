# K41: the host's speed decides whether a workflow is refused or paused, and which error is named

**State:** no fault: each error that is named is true, and the limits are in the manual. **Found by:** the project's own documents.

**How it showed.** Nine runs over the same 12,000 bad values named four different ones. Each failed in the same step and iteration, as is promised.
Near the limits of 15 s for a dry run and 3 s for rules, a slow processor refuses or pauses what a fast one accepts.

**Cause.** An iteration ends at the first error that reaches the coordinator. The limits count processor time, as neither the SQL planner
nor a function's library counts its steps.

**Fix.** None. To name the least error, a failed iteration would have to go on through all rows. Without the limits one workflow could take a
worker's threads for good.

**Test.** `tests/test_several_errors.py`. The limits have no such test, as it would take two kinds of processor.

**Cost.** None.
