# N: A crowded run was judged by its plainest plan

**State:** fixed. **Against:** P46.

**How it showed.** A run that fits alone lacks room beside others, and so tries plainer plans. The others end meanwhile, and the workers restart. The plainest
plan does not fit even alone, as it moves no filter, and the run stayed paused on an idle cluster, as in
[H11](H11-run-stays-paused-after-its-neighbours-end.md).

**Cause.** The coordinator asked what other runs held only after the last plan.

**Fix.** It asks after each plan, and the run counts as crowded if any was. So it does if another coordinator saw the first plan fail.

**Test.** `tests/faults/test_pauses.py::test_a_crowded_run_is_tried_again_though_its_plainest_plan_does_not_fit_alone`

**Cost.** One more call for each plan that lacks room. A run that is too large is tried once more if its coordinator changes between plans.
A crowded run that gets by with a plainer plan still keeps that one when the others have gone, which costs speed (not measured).
