# N: The drain of the last older worker failed

**State:** fixed.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** In one try of three, `drain` said that the worker had not answered.

**Cause.** Once it had handed over, the feature level rose, and it stopped before it could say so.

**Fix.** The level does not rise while a drained worker of an older release still answers.

**Test.** `tests/faults/test_upgrades.py::test_the_last_older_worker_lives_to_say_that_it_is_drained`.

**Cost.** The upgrade ends only when that worker is stopped.
