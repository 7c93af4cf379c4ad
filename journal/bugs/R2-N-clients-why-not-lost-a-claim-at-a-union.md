# `why --not` lost a claim at a union

**State:** fixed.

**Found by.** The second independent check of SQL, models and forks.

**How it showed.** A claim that a step had dropped was said to be in no table, if its branch's id was an `INTEGER` beside a `BIGINT`.

**Cause.** The key was not followed through a cast, and a branch that could not be followed was left out in silence.

**Fix.** It is followed through casts to numbers, texts and dates, and each table is asked with the same casts. If a branch computes its key, the union is named as the first table that has it.

**Test.** `tests/test_why_not.py`.

**Cost.** None.
