# N: A fourth correction in the last iteration was void

**State:** fixed, but H11 is open again for the last version (`test_the_last_iteration_does_not_begin_again_without_end`, a strict xfail).

**Found by:** the review of the fix for H11.

**How it showed.** It was acknowledged for version 3 of a run of two iterations, whose rows kept the third value.

**Cause.** The fix for H11 moved it to the next version, whether or not the run has one.

**Fix.** An amendment is not moved beyond `iterations`.

**Test.** `tests/faults/test_standstills.py::test_every_correction_in_the_last_iteration_takes_effect`. H11's test, which needed such void amendments
to end its run, stops amending at the last iteration.

**Cost.** A run's last iteration begins again for as long as it is amended. If `until` ends a run, a moved amendment is void, and `show` says so.
