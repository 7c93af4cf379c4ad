# N: Expected failures that passed by chance

**State:** fixed.

**Found by** repeated runs of the tests on a busy host.

**How it showed.** `test_the_first_attempt_of_such_a_run_costs_two_workers_at_most` passed, which fails the gate.

**Cause.** The first crash ended the epoch after 27 ms, and the deaths were counted as soon as two had been reported.

**Fix.** A worker that meets the tripwire says so at once and dies 5 s later. The test counts those that have met it.

**Test.** That test, which counted five in each of ten runs.

**Cost.** It takes 5 s longer.
