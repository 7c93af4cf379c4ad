# N: A fourth correction in the last iteration was void

**State:** fixed.

**Found by:** the review of the fix for H11, and with `until` by the third independent check of the core.

**How it showed.** It was acknowledged for version 3 of a run of two iterations, whose rows kept the third value.

**Cause.** The fix for H11 moved it to the next version, whether or not the run has one.

**Fix.** An amendment is moved only to a version that is sure to come: not beyond `iterations`, and not at all with `until`. There, eight amendments
of a table may restart an iteration. A further one is refused until that is saved, unless the run is paused.

**Test.** `test_every_correction_in_the_last_iteration_takes_effect` and `test_the_last_iteration_does_not_begin_again_without_end`, in
`tests/faults/test_standstills.py`.

**Cost.** A feed that amends such a run more than eight times in one iteration gets errors for the rest of it.

**Attempts that failed.** The first fix overlooked `until`, and had no limit, so a run did not end while its last version kept being amended.
The second counted amendments in a pause as restarts, as its review found (`test_amendments_in_a_pause_are_no_restarts`).
