# R2-N: a live run's duration went by the browser's clock

**State:** fixed. **Found by:** the first test of the console with a skewed clock.

**How it showed.** With that clock five hours ahead, a new run had run for five hours.

**Cause.** The cluster's time of the start was subtracted from the browser's time.

**Fix.** The `Date` of each answer corrects a clock that is over three seconds off.

**Test.** `tests/test_console_cluster.py::test_a_duration_goes_by_the_clusters_clock`.

**Cost.** None.
