# N: A halt outlives the plan that overcame it

**State:** fixed. **Against:** P7, P45.

**How it showed.** The optimizer moves a filter with `levenshtein` below a join, where it meets a note of 1.5 MB that no
version needs. The run is halted, [falls back](H31-hoisted-join-pauses-a-small-run.md) and saves versions. Then:

1. Another step lacks room in version 4. The run said `halted: levenshtein takes too much processor time`, and so waited
   for a user, not for memory.
2. The workflow itself meets a note that takes ten seconds or so. The run is rightly halted, and is resumed. With
   `BATON_DISABLED_RULES=all` it then finishes. With the default rules it stayed `running`, at work on the long note.

**Cause.** The record kept the first plan's lack for as long as the run had a plainer plan. And each pause gave the run
its optimized plan back, while `resume` lifts the limit on time that had ended that plan.

**Fix.** A lack counts only until a further version is saved (`Replans::lack_after`). A halted run keeps the plan that
moves no work, if that is another than the optimized one (`Replans::keep_fallback`). Only if all plainer plans then lack
room does it go back to the optimized plan, which may fit.

**Test.** The first two tests in `tests/hostile/test_fallback.py`.

**Cost.** Such a resumed run is slower: it skips no rows, and a slow function that the optimizer would have computed
once before the loop is computed where it was written, in each version. Not measured. If it goes back to the optimized
plan for lack of room, that plan has no limit on time either. The record has one more flag.
