# An error that only a `start` would meet failed a fork

**State:** fixed.

**Found by:** the search for other cases of F3.

**How it showed.** With a fork's parameter, a step divided by zero in a row that its sink drops. The fork failed, because a `start` of its parent's
also read that step.

**Cause.** The optimizer let an error fail the run where it arises if it is sure to reach a `start`. A fork does not run those.

**Fix.** Only sinks make an error sure.

**Test.** `tests/test_inheritance.py::test_an_error_that_only_a_start_would_meet_fails_no_fork`.

**Cost.** A run whose `start` fails may take longer to fail.
