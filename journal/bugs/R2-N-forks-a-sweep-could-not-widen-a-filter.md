# A sweep that widened a filter was refused where machines have their own copies

**State:** fixed.

**Found by:** a lead of the round's opening check, which was then tried on a42355aa.

**How it showed.** With `least=3,2,1`, a worker that lacked the input said that the sweep read more than its parent had fixed.

**Cause.** The inputs were pinned for the first run, and the worker that had the request widened those pins from its own copy.

**Fix.** They are pinned once, for all the runs. See [F1](R2-F1-a-sweeps-runs-had-different-inputs.md).

**Test.** `tests/faults/test_sweeps.py::test_a_sweep_widens_a_filter_where_machines_have_their_own_copies`.

**Cost.** As there.
